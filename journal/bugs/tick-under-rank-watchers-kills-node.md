# A tick under rank watchers killed a node

**Found by** a model that tested the core's reads at a7d56ffb.

**How it showed.** 4,000 players watched their ranks with `COUNT(*)`. One call gave each of 18,000 scores a point. The node grew by 2.7 GiB.

**Cause, fix and test** are those of [a crowd in view](crowd-in-view-kills-node.md).

**What remains.** Counts still go through the list of hits, so such a tick leaves most of their watchers behind, and each counts again in slices. If such ticks
come faster than they catch up, their queries can be suspended. Adding counts up without a list was not built. By itself it would hold the thread for 72 million tries.

`a_tick_under_thousands_of_ranks_costs_by_its_rows` in `engine/views` counts that work, and is expected to fail.
