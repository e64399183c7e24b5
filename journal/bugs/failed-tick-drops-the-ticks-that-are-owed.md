# One failed tick dropped all the ticks that a timer had yet to catch up

**Open: the mend below was [undone](failing-ticks-starve-a-healthy-job.md).** The part on a nearly full world stands.

It has no script. A model that compared the manual's pages found it: one promised a run for each tick, and its table of errors a skip.

**How it showed.** On three voters, a `CatchUp` timer of 1 s was 600 ticks behind, and its eleventh tick panicked. Twelve ticks had committed 3 s later,
and the other 590 were gone. The log had one line, for the panic, and `$failures` was empty. A missed deadline did the same, as did a job's failed pass.

**Cause.** A timer that fails rests for a second, so that it cannot spin. The rest was made by moving its due time, which is also its only record of what it owes.

| Option | Result |
| --- | --- |
| No rest for `CatchUp`, as after a rejection | Tried later: a timer of 1 ms failed 2,901 times where 3 are allowed. An endless loop would hold all players for 20 ms at every tick. |
| A second time in the timer's row | Only reasoned about. It changes a stored format. |
| Rest in `$runs`, which has a time to go on beside the due time | Chosen, since a tick that finds no memory already waits there. Undone. |

**Result, while it stood.** The same game had 603 ticks after 3 s.

**Cost.** A timer that failed at every tick used up one a second, so a shorter period fell behind until its call was mended.

**Tests.** `a_failed_tick_costs_a_timer_that_catches_up_no_other_tick`, where 95 of 704 ticks ran before, and `a_failed_pass_costs_a_job_that_catches_up_no_other_pass`.
Both are expected to fail.

## In a nearly full world

The same move of the due time put off a tick that found no memory, once `$runs` was full. One-shot timers, which lose nothing by a move, filled it. So 500 of them
cost 100 `CatchUp` timers all their ticks of 10 s. Such a tick is now admitted as a pass is: up to twice as many runs, and then one more for each call.
`timers_that_wait_for_memory_cost_those_that_catch_up_no_tick` had 1,000 of 2,000 firings before, and has all.

**Open.** Past that number, which is 20,000 under a limit of 320 MiB or more, ticks are still skipped. With 500 timers and room for 384 runs, 6,350 of 7,500 ticks ran, where 4,420 did
before. A run is larger than a timer, and admitting any number [used up the reserve](../memory-limit.md#who-is-refused). The second time in the timer's row would mend it, and was not tried.
`any_number_of_timers_catch_up_after_a_full_world` is expected to fail.
