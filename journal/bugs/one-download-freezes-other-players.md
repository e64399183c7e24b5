# One download froze other players

**Found by** a model that tested the core after the bound on session threads.

**How it showed.** On a voter of 1 GiB with 16 session threads, a player read 15 MB at 1 MB/s. The others on its thread got no outcome for 3.9 s.

**Cause.** A thread's part of the memory had become less than one snapshot. The reader was spared, but the thread counted as past its bound, and read no transactions.

**Fix.** A connection that holds more than live traffic can come to borrows that from the whole node. The loans may come to an eighth of what the world leaves, or 32 MiB. A reader that is spared without a loan no longer holds up the thread either.

A floor for each thread would come to 16 snapshots on that node, and to more on one with more cores.

**Test.** `downloads_past_a_groups_memory_borrow_the_nodes_and_hold_up_nobody` in `engine/sessions`.
