# A job's next pass ran before the last one's `then`

Found by a model that tested transactions, timers and migrations.

**How it showed.** Behind a burst of timers, a census recorded 2,000 of 1,000 heroes, and then 0.

**Cause.** `then` is an ordinary timer that is due at the pass's end. The job's next tick counts from its start, and so came first.

**Fix.** The host notes the timer that a job sets after its last step, in a counter of the engine, so stored modules and the next primary need nothing more. The job's timer rests, with its due time unchanged, until that one has left `$timers` and `$runs`.
Waiting for all earlier timers would miss a `then` that is retried, and waiting for all runs would stop a job that frees memory.

**Tests.** `a_pass_waits_for_the_last_ones_then_behind_a_burst_of_timers` and its neighbour. The simulator's game now has a census, with which 270 of 400 seeds failed.
