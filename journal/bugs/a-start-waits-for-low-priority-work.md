# On busy cores a start waited for work of low priority

Found by a model that tested loading. With eight runnable threads for each core, a voter of a tiny world took 4 s to be ready, where the last release took 0.6.

**A wrong guess** was the loader's helper threads. A tiny world starts none. The refusals of `/ready` showed that it waited for the compiler, which the last
release did not wait for. That process had a niceness of 2, as for a publish, although after a cold start every call waits for it.

**A large world did have that fault.** Its helpers had a niceness of 5, and each pass waits for the last of them.

Seconds until a restarted voter is ready, in a development build, with eight spinning processes on each of its cores:

| World | Niceness | Runs |
| --- | --- | --- |
| Tiny, on one core | The compiler: 2, as before | 7.7, 8.6, 9.1 |
| | **-5** | 2.4, 2.4, 2.5 |
| 5 million rows, on six cores | The compiler 2 and the helpers 5, as before | 10.7, 9.1, 9.8 |
| | The compiler -5, and the helpers 5 | 7.5, 11.4, 10.5 |
| | 2 | 3.8, 7.5, 7.4 |
| | **0** | 3.1, 3.6, 4.6 |
| | -5 | 3.1, 2.6, 3.0 |

**Mend.** The module in force is compiled at the writer's priority, and a new one still at a low one. A voter's first counts as in force, since a replay
meets it as a staged one. The loader's helpers have a niceness of 0, so that they yield to the
writer and committed state of a node that shares their machine. What they cost such a node's session threads was not measured.

A process that may not raise priorities has 0 for both. The rest of the wait is the compiler's own 0.4 s of CPU, which only keeping machine code on disk would save.

`the_compiler_that_a_starting_voter_waits_for_has_no_lower_priority` checks the compiler's part.
