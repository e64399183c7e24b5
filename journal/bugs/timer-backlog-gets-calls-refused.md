# The calls that a backlog had held were refused

Script: `timer-backlog-gets-calls-refused`. Found by a model that tested the core.

**How it showed.** After a backlog of 12 s, over 3,400 of 9,800 calls were refused as `Overloaded`, though they took 30% of the writer.

**Cause.** Waiting calls count as an overload unless they will be gone in 2 s. This pile needed about 5 s.

| Option | Result |
| --- | --- |
| Refuse nothing for some multiple of the backlog's time | Only reasoned about. Any multiple is too short for one load, and hides a real overload for too long. |
| Refuse nothing while the pile shrinks from each second to the next | Chosen. |

**Cost.** A real overload that follows a backlog is noticed a second later.

**Test.** `the_calls_that_a_backlog_held_are_refused_only_if_there_is_no_room` in `crates/writer/tests/all/load.rs`.
