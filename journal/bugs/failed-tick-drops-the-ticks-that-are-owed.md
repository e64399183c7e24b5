# One failed tick dropped all the ticks that a timer had yet to catch up

The first mend was [undone](failing-ticks-starve-a-healthy-job.md). [The second](#the-second-mend) stands.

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

## In a nearly full world

The same move of the due time put off a tick that found no memory, once `$runs` was full. One-shot timers, which lose nothing by a move, filled it. So 500 of them
cost 100 `CatchUp` timers all their ticks of 10 s. Such a tick is now admitted as a pass is: up to twice as many runs, and then one more for each call.
`timers_that_wait_for_memory_cost_those_that_catch_up_no_tick` had 1,000 of 2,000 firings before, and has all.

Past that number, which is 20,000 under a limit of 320 MiB or more, ticks were still skipped. With 500 timers and room for 384 runs, 6,350 of 7,500 ticks ran, where 4,420 did
before. A run is larger than a timer, and admitting any number [used up the reserve](../memory-limit.md#who-is-refused).

## The second mend

The timer stays in `$timers`, at the next tick that it owes, and only the primary remembers its rest (`crates/writer/src/timer_rests.rs`). So it is in the timers' share, the backlog and
the metric of delay, and no record or row changes. A tick that finds no memory and no room in `$runs` rests in the same way.

This had been ruled out because resting timers come first in the order of due times. While any rest, the writer now keeps its own list of the others that are due. It adds each timer once,
when it falls due or when a transaction sets it in the past.

| Option | Result |
| --- | --- |
| Move the due time, and keep the tick that is owed in a counter | Only reasoned about. It takes memory in a full world, and an older primary would leave stale counters. |
| Pass the resting timers at each look, or once in a round | Only reasoned about. Each tick of a healthy timer would cost as much as all that rest. |
| Let a timer go first when its rest ends | Tried, with the watch on ticks set in the past off as well. Beside 3,000 failing timers, a healthy one ran 0 of 500 ticks. |
| After a rested timer, the others that are due get as much time as it took | Chosen. It ran all. |
| Let every tick that finds no memory rest, and none wait in `$runs` | Only reasoned about. Their tries would move from the jobs' share of time to the timers'. |

**Result.** Three voters ran 100 timers of 100 ms with an endless loop, a healthy timer of 10 ms, and a timer of 1 s that was 600 ticks behind and panicked once. One run each, on a shared machine:

| After 10 s | Before | After |
| --- | --- | --- |
| Ticks that the timer of 1 s had lost | 592 | 1, the failed one |
| Ticks of the healthy timer | 19, and 9.9 s late | 1,014, and 6 ms late |
| Steps of a job, of 40 | 40 | 40 |
| Five calls from the command line | 0.64 s | 0.57 s |

It held through a restart. Four seconds after a publish had mended the loop, those timers had caught up.

**Cost.** A timer that fails more than once a second falls behind until its call is mended. A new primary tries each resting timer at once. By estimate, a rest takes 80 bytes on the primary
that the world's size does not count. A primary of an earlier release still skips.

**Tests.** The two above, `any_number_of_timers_catch_up_after_a_full_world`, and `any_number_of_failing_timers_leave_time_to_others_and_to_calls_and_catch_up_once_mended` with the three after it.
In the simulator, one repeating timer in four catches up, two of its ticks in 16 panic, and no other may be missing. Without the mend, 43 of the first 500 seeds fail.
