# One budget for all that grows with load

## The problem

Models that tested 0.4.0 killed small voters in four ways: with slow readers, with summaries, with lists, and with calls that waited for a migration. It was the third round with such finds.
Each queue had a limit, but those were counted in four ways, three of them were fixed at 64, 96 or 256 MiB, and two stood behind the queue that they should have protected.

## The design

`engine/budget` has a `Share`, which is two atomic numbers, and a `Reservation`, which gives its bytes back when it is dropped. A reservation travels with its bytes, through mailboxes too.
`LoadBudget` in `engine/parts/src/node_memory.rs` is the one place that sizes things. At the start it cuts every queue and cache to a part of the node's memory. Five times a second it divides what the world leaves.

| Use | Reserves | When its share is full |
| --- | --- | --- |
| The writer's mailbox | In the intake | Calls and logins are dropped, and their nodes repeat them |
| Delta batches | When one is closed | Committed state waits |
| Snapshots and answers | When they are built | [Long ones wait before they are built](bugs/slow-players-evict-each-others-downloads.md) |
| HTTP bodies, summaries and answers | As they grow | They are refused |
| Live frames | Shared rows reserve. A connection's own bytes are summed by its thread. | Those furthest behind are closed |

Live frames do not reserve one by one. That would be an atomic operation for each delivery, and a thread can close only its own clients anyway.

The receipt was meant to live in `engine/parts`. That crate depends on those that need it, so it has a crate of its own.

A node that is past 7/8 of its memory all the same first has its allocators give back what is free. An excess that outlasts that comes off the clients' part, down to a quarter of it.

## The test

`crates/cli/tests/all/hard_limits` plays mixes of loads on three real voters whose world is three quarters full, and samples their anonymous resident memory every 10 ms.
All figures are from one machine that others kept very busy, with one run each unless it says otherwise, and are the highest voter's, in MiB. The mended program is a debug build.

| Step | Slow readers, 256 MiB | All loads, 256 MiB | All loads, 192 MiB |
| --- | --- | --- | --- |
| 0.4.0 | 299 | 658 | 537 |
| Reservations, and queues of 1/32 | 246 | 292 | |
| Frames count their overhead, and the history and the log's tail are taken off first | 217 | 295 | 225 |
| mimalloc gives memory back at once | | 197 to 206 in three runs | 182 |

With the shedding, and all loads at once:

| Setting | Highest voter in each run |
| --- | --- |
| 96 | 93, 101, 104, 117 |
| 128 | 124, 126, 127, 135 |
| 512 | 453 |
| 4,096 | 2,516 |

No voter died, but those of 96 and 128 MiB can still pass their setting. There heaptrack shows 50 KB for each connection that catches up, and four times its result for the one long read that may always go on. Both are in `engine/views`, and reserve nothing.
Later, with connections counted, all loads at once took 87 MiB of 96. A mix with 5,000 players and 16 session threads took 98, before the room for refused connections was cut to a small node's size.
The known issue's script peaks at 99 MiB of 96, but 35 of those are the program's own file, which the kernel can drop. Its anonymous memory peaks at 63.
No cgroup was tried. With shares of 40 and 1,500 bytes for downloads, and of the writer's queue for its mailbox, 631 seeds of the simulator kept every promise. That setting is not among its scenarios.

## What it costs the session threads

2,000 players on two session threads watched ticks and made 4,000 calls a second. Release builds of 0.4.0 and of the mend ran side by side, three times, while the machine's load was above 100.
The session threads took 22, 26 and 20% of a core with 0.4.0, and 23, 25 and 22% with the mend. The committed thread took 2.6 to 2.8% with both.
On nodes of 256 MiB the runs differed by a factor of two among themselves, which says nothing. The peak of 40,000 players has not been timed.

## Wrong guesses

- **That counting requested bytes would be enough.** With all loads on 192 MiB, heaptrack showed at most 129 MiB in use, while the process held 225. mimalloc keeps freed memory for four seconds, and each HTTP thread churns its own.
  Nodes of under 512 MiB now have it give memory back at once. An earlier round rejected that for all nodes, since every large buffer is a page fault again.
- **That slow readers' frames need blocks of one size.** They need buffers of their own length, and a smaller size while the socket is full. Then the waste is an allocator's rounding, which the budget takes off.
- **That small frames are always cheaper.** Sealing at 7 KiB made one frame of each transaction whose rows were shared, and heaptrack found 76 MiB of list entries that nothing counted. Now only a frame's own bytes seal it early, and each frame counts its entry.
- **That the fixed sizes were the three that the reports named.** The history of 32 MiB, the log's tail of 16 and the cell tables of 32 are half of a node of 160 MiB.

## Not chosen

- One counter for everything. Uses that can only be refused would crowd out those that can wait, and the reverse.
- Following only the resident size. The allocator gives pages back late, so clients would be closed after enough had gone.
- A history of 1/16 of the memory. Nodes of 256 MiB would then lose the promise of 32 MiB, so it is an eighth.
