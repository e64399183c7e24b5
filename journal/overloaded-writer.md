# Why an overload shrank the writer's capacity

**Problem.** A writer that was offered twice what it can make committed 34 to 50% of its best rate. The aim was 85%.

There were two causes, and each of the two benchmarks shows one. All runs here were on a machine with a load average of 90 to 170, so only large differences mean anything.

## On real nodes: stalls passed for the cost of calls

One machine's bots cannot overload a writer that has a core to itself. So `scripts/overload` leaves the primary's writer 15% of a core, by taking it away for 1 ms at a time, and plays rising rates.
That is also how a host starves a machine.

The rate jumped between two levels, and a profile of the writer showed B-trees and hash tables: the [senders' queues](queued-writer.md), which cheap calls are meant to avoid. Calls were timed by the clock on the wall.
So a stall was charged to whichever call met it, times that call's weight, which put its sender in a queue. And the mean cost of a call passed the 30 µs from which all calls go through the queues.

**Choice.** A call that seems to have taken over 100 µs is compared with the thread's CPU clock. The difference still counts as waiting, but is charged to no player, and is left out of the mean.
The test is `stalls_of_the_machine_are_not_charged_to_the_calls_that_meet_them`.

These are thousands of commits a second in each run's last five steps, which offer 44, 55, 70, 88 and 109 thousand calls.

| Build | Commits | Calm players' calls refused in those steps |
| --- | --- | --- |
| 0cc837cd | 29, 25, 23, 34, 37 | 1.6 to 7.3% |
| 0cc837cd, another seed | 37, 42, 13, 14, 13 | 1.0 to 33% |
| With cheaper sifting only | 33, 17, 39, 34, 18 | 2.5 to 16% |
| The same again | 33, 39, 40, 18, 38 | 2.8 to 17% |
| And with stalls not charged | 40, 38, 39, 44, 52 | 0 to 0.3% |
| The final code and that other seed, with the bots up to 2.6 s late | 28, 31, 28, 28, 27 | 0.4 to 1.9% |

The rate no longer falls as more is offered. At about twice the best rate, the last two runs made 104% and 66% of the best step of 0cc837cd with the same seed, and the second had the busier machine throughout.
A seventh run, of 30, 20, 47, 36 and 51, copied its program while that was being built, so its build is unknown. Three runs in turn on a quiet machine are still to be taken.

We expected to need a stricter [limit on calls](call-limit.md). But in these profiles the functions that sift and refuse had under 2% of the samples, since clients already hold back most of what would be refused. So the limit is unchanged.

## On separate machines

The [peak's machines](where-the-time-goes.md) played steps of 4 s, with the writer on a core of its own. A cell has thousands of commits a second. All audits were clean, and nobody was dropped.

| Thousands of calls offered | 351 | 437 | 545 | 870 |
| --- | --- | --- | --- | --- |
| 0cc837cd | 293 | 391 | 438 | not played |
| An earlier form of this work, on the same machines | 348 | 432 | 429 | not played |
| 0cc837cd, on other machines | 293 | 315 | 332 | 285 |
| d73f5f0b, twelve minutes later | 302 | 294 | 311 | 258 |
| 0cc837cd | 239 | 288 | 312 | 295 |
| d73f5f0b | 263 | 258 | 301 | 281 |

**So on real nodes 0.4.0 did not fall to a third, and this work shows no gain there.** Clients hold back most of what would be refused. The last two steps were 4 to 9% slower with the new code, and outcomes took up to 2.4 s against 1.5. We have not traced either.
One further run of the new code was stopped by hand before it had a report.

## In `emberfall-writer-bench queued`: sifting

That benchmark has no clients, so every call that is offered needs a record. With 200,000 players, a profile put sifting at about 15% of a call for each call offered.
The calls that survived were decoded and checked a second time, and each rank was compared with 64 others. Survivors now stay decoded, and a rank is compared with one threshold.

| One run each | Speed at 120% load | At 200% |
| --- | --- | --- |
| Before | 70% | 48% |
| After | 82% | 62% |

**What stands in the way of 85%.** Sifting still takes about 13% of a call, by the second profile, and much of that looks like misses of the cache: a stream's three lines, its slot and its sender's account.
The benchmark also doubles its timers and the intake's work with the load, which are about 8% of a call, and counts neither as speed. By those shares even free refusals would give about 90%.
A copy of the account in the stream might gain two points, and was not built.
