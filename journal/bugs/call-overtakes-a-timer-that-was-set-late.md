# Calls overtook a timer that was set for a past time

**Found by** a model that reviewed the code of 0.4.0.

**How it showed.** A call set 20,000 raids for 2 s ago, on disks with syncs of 400 ms. A player went on banking gold for 7 s.

**Cause.** The list of overdue timers never looked again at due times that it had passed. The list that served resting timers did hear of such timers, but by a way of its own.

| Option | Result |
| --- | --- |
| Take such a timer for overdue at once | Only reasoned about. `cx.at` with any past time would then go ahead of all players, though it has not waited. |
| Count each from when it was set | Only reasoned about. A later one with an earlier due time would fire out of order. |
| Count all from when the first that still waits was set | Chosen. It errs towards holding calls. |

**Mend.** Both lists are now one kind of `TimerCursor`, fed from one place. A cursor copies no timers, and lists only those that are set behind it.
The round after an outage is the one list that still mirrors the timers.

**Test.** `no_call_runs_ahead_of_a_timer_that_has_truly_waited_for_over_a_second`, which sets timers up to 3 s into the past.
