# Slow readers took all of a voter's memory

Script: `slow-readers-kill-the-voters`. Found by a model that tested the system under stress.

**How it showed.** 500 players watched one row over links that carried half of its changes. The world held 1 MiB. A voter of 1 GiB ran out of
memory after 30 s, and the next one 12 s after the players had gone there.

**Cause.** Each session thread could hold 128 MiB of outboxes, 32 of pending arguments, 64 of incomplete messages and 32 for closed sockets.
With 16 threads that is 4 GiB, whatever the node has.

**The fix.** Five times a second, a node takes half of the memory that its world leaves and divides it among its session threads. Each of the four
bounds is a fixed part of that, and at most what it was. Edges do the same. Who is closed has not changed: those furthest behind.

| Option, reasoned about and not measured | Result |
| --- | --- |
| Divide the 512 MiB that a voter keeps back, once | A voter of 4 GiB with a small world would close readers beside 3 GiB that nothing uses. |
| One counter for all threads | A thread can close only its own clients, so calm ones would pay for another thread's laggards. |
| Follow the process's resident size | The allocator gives pages back late, so it would go on closing clients after enough had gone. |
| Follow the world's size | Chosen. |

**Cost.** A node with less than 512 MiB free for each session thread closes lagging clients, and refuses long calls, sooner. It also counts its
outboxes more often; that was not timed.

**Left.** Each thread still lets one reader finish what it is reading, however large. Subscriptions, HTTP bodies and answers, and the queues between
nodes have bounds that do not follow the node's memory.

**Test.** `outboxes_follow_the_memory_that_the_node_has_for_them` in `engine/sessions/tests/all/outboxes.rs`. Only the script shows the division among threads.
