# On slow disks, timers kept every call waiting

Script: `timers-starve-calls-on-slow-disks`. Found by a model that tested the core.

**How it showed.** With 40,000 repeating timers and syncs of 1.5 s, no call committed for 45 to 63 s, while timers committed by the hundred thousand.

**Cause.** A wait for the log of over a second is an outage, and an outage during a backlog began it anew. A backlog that did not fit in the
writer's window always met such a wait, of its own making.

| Option | Result |
| --- | --- |
| Count no wait for the log as an outage | Only reasoned about. After a hung disk, calls would overtake overdue timers. |
| Give up a backlog that meets a second wait | Only reasoned about. The same, for the timers at its end. |
| After one new beginning, let a wait for the log add only timers that the backlog has neither fired nor set | Chosen. That makes it end. Pauses and migrations still begin it anew. |
| Widen the window by 4 MiB once a backlog has met such a wait, until the calls that it held have run | Chosen as well. At 16 KiB for each sync, one round would take most of a minute. |

The two were built together, and not measured apart.

**Cost.** On such disks a call still waits for a round of all timers, which is several syncs. The nodes may get a burst of 4 MiB.

**Test.** `a_backlog_that_keeps_waiting_for_the_log_comes_to_an_end` in `crates/writer/tests/all/outages.rs`. Its first version let 1.1 s pass
between two polls of a writer that had work, which rightly counted as a pause. The wider window is shown only by the script.
