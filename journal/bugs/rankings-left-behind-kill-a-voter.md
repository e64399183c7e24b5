# Rankings that were left behind killed a voter

**Found by** a model that tested what players read.

**How it showed.** 32 connections shared one unindexed ranking of 279,000 rows. A tick left them behind, and a voter of 1 GiB died.

**Cause.** Each catch-up had all the room for rows that rankings keep in order, and nothing counted it.

**Fix.** Those that are behind share one room, which follows the node's memory. One that passes it lets go of its orders after its slice.

**Cost.** Such a ranking then searches its table to move.

**Test.** `a_crowd_that_is_behind_does_not_keep_a_rankings_order_once_each` in `engine/views/tests/read_memory.rs`.
