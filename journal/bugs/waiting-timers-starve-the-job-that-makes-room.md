# Timers that waited for memory starved every job

A model that tested whole worlds under load found it. Release bb8e745 has it too.

**How it showed.** Three voters of 832 MiB were nearly full, and 50,000 one-shot timers would each have added a row. A job that adds nothing took about 30 of its 100 steps
in 20 s, and so did the job that was to make room. With 100,000 timers that one took a single step.

**Cause.** Steps and new tries are taken from `$runs` in the order of `at`. A try that finds no memory is due again after a second. Once a round of tries takes longer than that,
there is always a queue, and each step of a healthy pass joined its end.

| Option | Result |
| --- | --- |
| Pause longer between tries when many wait | Only reasoned about. They would be as slow to notice that there is room. |
| Let passes always go first | Only reasoned about. A job that is always due would starve the timers, and passes wait for memory too. |
| Tell a waiting run by its stored `error` | Only reasoned about. The words are left out when there are many runs. |
| The primary remembers which runs wait, and in every second turn the others go first | Chosen (`crates/writer/src/runs/waiters.rs`). The turns between keep the old order, so no run can be passed for ever. |

**Result.** The time of the job that adds nothing, and then of the one that deletes. One run each, on a machine with a load of about 60 on 32 cores. "Before" is from the finder.

| Timers that wait | Before | After |
| --- | --- | --- |
| None | 0.2 s; 1.8 to 4.3 s | 0.3 s; 3.8 s |
| 10,000 one-shot, and over 7,000 calls a second | 25 steps in 20 s; 5.3 s | 0.5 s; 5.3 s |
| 20,000 `CatchUp` | 23 and 21 steps in 20 s | 0.4 s; 4.9 s |
| 50,000 one-shot | 31 and 61 steps in 20 s | 0.9 s; 6.4 s |
| 100,000 one-shot | 3 steps and 1 in 20 s | 13.2 s; 16.3 s |
| 50,000 one-shot and 7,000 calls a second, after a failover and a publish | not run | 6.3 s; 9.2 s |

In the last two, the timers were counted too: all had run by the time the job had ended.

**Cost.** Beside jobs that are always due, waiting runs get half of the turns. A new primary tries each once before it knows them, so jobs wait for that one round.
The primary keeps their ids, which the world's size does not count. No record or row changes.

The 90,000 timers that found no room in `$runs` are still moved on each second. That keeps the writer busy, so steps get the five to ten turns a second of a busy world.

**Tests.** In the writer's `waiters.rs`, `jobs_share_half_of_the_turns_beside_whatever_waits_for_memory`: three jobs took 7 steps each before, and must take 40.
`once_there_is_room_all_that_waited_run_beside_a_job_that_is_always_due` guards the other side, and passed before too.
