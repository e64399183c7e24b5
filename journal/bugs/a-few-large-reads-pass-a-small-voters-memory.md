# A few large reads passed a small voter's memory

**Found by** a model that tested what players read.

**How it showed.** 24 players each ranked 20,000 posts of 1 KB. A voter of 512 MiB took over 700.

**Cause.** Each read had its own limits, and up to 40 were under way.

**Fix.** What they have gathered is summed (`views/read_room.rs`). Past an eighth of the clients' memory, one read of over 1 MiB goes on, and the others of that size wait. The same voter takes 388 MiB, and serves all 24.

**Cost.** Large reads wait for each other on a small node. One read still comes on top of the share, within its own limits.

**Test.** `large_reads_wait_for_each_other_and_all_end` in `engine/views/tests/read_memory.rs`.
