# Resumes took a small node past its memory

**Found by** a heap profile of the general test, whose voters of 512 MiB passed their setting with 16 session threads.

**How it showed.** Slow readers were closed and came back, hundreds at a time. heaptrack found 58 MiB in the transactions that their resumes had gathered, and 8 MiB in the buffers that had encoded those.

**Cause.** A resume holds its transactions until it knows that they are not too many. Each may hold 512 KiB, and 256 may be unfinished, whatever the node's size.

**Fix.** They share an eighth of the clients' memory in equal parts, and one that passes its part gets a snapshot. The part goes by their number and not by their bytes, which would tell a player of rows that others see. The encoding buffer shrinks after each commit.

**Cost.** In a crowd of 256 on a voter of 512 MiB, a client that has missed over 30 KB gets a snapshot.

**Result.** With all loads at once, the busiest voter of 128 MiB took 109 and 115 MiB where it had taken 112 and 131, and one of 96 MiB took 90 where it had taken 102. With 16 threads and 512 MiB it took 402, 402 and 538, against 405, 472 and 495. So that has [another cause](each-thread-lets-a-reader-pass-its-bound.md) too.

**Test.** `unfinished_resumes_hold_no_more_together_than_their_node_has_room_for`.
