# Slow readers took four times their share

**Found by** a model that tested 0.4.0 under stress.

**How it showed.** 700 players on links of 400 kbit/s watched a row that changed 400 times a second. Their voter of 512 MiB counted at most 187 MiB of queues, grew to 600 MiB and exited.

**Cause.** The bound counted frames' lengths. Each buffer had doubled to 64 KiB and was then shrunk in place, again at every count, so the allocator wasted as much as it held. A frame's entry in its list was not counted.
Delta batches could take 64 MiB on a node of any size, and their spares kept the snapshots that they had carried.

**Fix.** A sealed frame gets a buffer of its own length, and counts its entry. Behind a full socket frames are sealed at 7 KiB of their own, and are never shrunk. Delta batches follow the node's memory, and are emptied before they are kept.
The [budget](../memory-budget.md) takes a fifth off for the allocator's rounding.

**Cost.** One more copy of each frame that has to wait. A slow reader's backlog leaves in more frames. Small nodes close slow readers sooner.

**Test.** The load `slow_readers` in `crates/cli/tests/all/hard_limits`.
