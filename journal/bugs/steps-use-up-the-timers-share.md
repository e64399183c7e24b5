# A job's steps used up the timers' share of the writer

The simulator found it, with seed 8006072 at a commit that was never released, while a model was changing elections.

**How it showed.** The primary's disk took one sync in 100 ms. Calls committed for 1.1 s while no timer fired, and 16 were due, the first of them for 1.7 s.

**Cause.** Steps were charged to the timers' share, but take their turns whatever the shares say. On a narrow disk a step costs what it writes, so the steps kept
the timers in debt. The first guess was that many short waits for the log should count as an outage. A trace of the accounts showed that the timers were simply never next.

**Fix.** A step counts as load, and is charged to no kind of work. Steps have their own allowance. The seed passes at that commit with this change alone.

**Cost.** While timers and calls both keep the writer busy, the time of steps comes from both, where it came from the timers alone.

**Test.** `a_jobs_steps_take_nothing_from_the_timers_share`, in the writer's `runs.rs`. After a step of 15 ms, 17 notes were written before a timer that was due, and now at most 2.
