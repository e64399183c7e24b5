# Timers that rested as runs stood still, and starved jobs

A model that tested the timers found four faults in [the mend](failed-tick-drops-the-ticks-that-are-owed.md) that kept a `CatchUp` timer's ticks after a failure. It was never released.

| Script | How it showed |
| --- | --- |
| `failing-ticks-starve-a-healthy-job` | 100 timers met an endless loop, and an unrelated job took 3 of its 40 steps in 20 s. All had taken 5 s before. |
| `busy-world-strands-timers-that-failed-once` | 1,000 timers panicked for 1.5 s in a busy world. About 450 had not ticked 17 s after their call was mended. |
| `calls-pass-a-rested-timer-after-an-outage` | After a restart, a player's call ran while 199 of 200 timers had not ticked for 5 s. |
| `timer-falls-behind-and-the-delay-shows-none` | A timer of 50 ms whose every fourth tick panicked was 16 s behind after 20 s, and the metric of delay showed nothing. |

**Cause.** The mend let such a timer rest in `$runs`. But that is one queue, which gets what time players leave. The timers' share, the backlog of an outage and the
metric of delay all look at `$timers` alone.

| Option | Result |
| --- | --- |
| No rest for `CatchUp`: a failed tick is used up as a rejected one is | Tried, and dropped. `a_timer_that_fails_does_not_spin_and_takes_no_offset` counted 2,901 failures where it allows 3. That test is right: each may hold all players for 20 ms. |
| Keep the timer in `$timers`, and its rest in the primary's memory | Only reasoned about. Resting timers would be first in the order of due times, so each look for the next timer would have to pass them. |
| A second time in the timer's row | Only reasoned about. It is the likely mend, but changes a stored format. |
| Undo the mend | Chosen. |

That brought the old bug back, until [a second mend](failed-tick-drops-the-ticks-that-are-owed.md#the-second-mend). It was the lesser one, since it is what the last release did and its table of errors said, and it harmed only the
timer that failed. The mend let calls pass overdue timers, and let one broken call hold up other work.

A tick that waits for memory still does so in `$runs`, as in the last release, so it too is outside the backlog and the metric.
The change that lets twice as many wait there stays, since lost ticks are worse than its cost: with 3,000 waiting, a job that frees memory deleted 120 rows in 21 s, against 300 (one run each).

**Tests.** `a_timer_whose_tick_has_failed_is_in_the_backlog_of_an_outage` and `ticks_that_always_fail_hold_up_no_job`, in the writer's `runs.rs`.
