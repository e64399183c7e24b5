# Huge pages ended voters of 512 MiB

**Found by** a model that tested the limits of 0.5.0 before its release. 0.4.0 has it too.

**How it showed.** Three voters had 512 MiB and many cores, so 16 session threads each. With a world at 82% of its limit, 6,000 players and one tick, two of them ran out of memory within 2 s of each other. Voters of 511 MiB peaked at 369.

**Cause.** Nodes used huge pages from 512 MiB on, since their waste had been measured as 40 to 60 MiB. That was with few threads. Each thread begins several pages, and with 16 session threads the waste was 180 MiB, which no share counts.
The general test drew at most three threads.

**Fix.** The waste is reckoned at 5 MiB a thread, and a node takes huge pages only if that is at most a sixteenth of its memory. So the border is 960 MiB with one session thread, and 3,360 with 16. Below it, freed memory also goes back at once.
Without huge pages, the tester's voters peaked at 374 MiB.

**Cost.** Nodes between 512 MiB and that border commit more slowly. [An earlier measurement](../server-cpu.md) without huge pages had about 28% more time for each commit. The peak's nodes are far above the border.

A test of a module that is too costly to compile had relied on that waste, since the compiler inherits the setting. Its module is now larger.

**Tests.** `many_threads_leave_small_voters_their_reserve`. The random mixes now also draw 16 threads, which showed that the node with all the loads still passes its setting, at 507 to 543 MiB where it took 643.
