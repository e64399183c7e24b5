# Why 64 HTTP callers made only 4,500 calls a second

One caller made 710 calls a second and 64 made 4,500, with a p99 of 36 ms, although one WebSocket client with 256 calls
in flight made 139,000. I suspected the node: its pool of sessions, or frames held for the packet budget.

A profile of the whole machine showed it four fifths idle, and the callers using nearly as much processor time as the
three nodes, much of it in the kernel's locks for mapping memory.

The benchmark calls through `worldkeep_admin::Api`, as the commands do. Its library, ureq, resolves the host for every
request, before it looks for a kept connection, and starts a thread to do so whenever a timeout is set.
All of a process's threads map their stacks under one lock.

`Api` now parses a numeric address itself. Timeouts for each phase in place of the overall one would also avoid the
thread, but would leave a name's look-up without a limit; that was not built. The node did not change.

| `./bench http` on 20 cores, three alternating runs | Calls a second | p99 |
| --- | --- | --- |
| 64 callers, before | 6,500 to 7,300 | 23 to 26 ms |
| 64 callers, after | 63,000 to 69,000 | 1.4 to 1.6 ms |
| One caller, before | 1,370 to 1,540 | 0.9 to 1.0 ms |
| One caller, after | 1,460 to 1,600 | 0.9 ms |

What limits them now is that each waits a millisecond for its commit. Queries and look-ups need none, and 64 callers
make 117,000 to 134,000 a second.
