# What had become slower in 0.4.0

[Its figures](figures-of-0.4.0.md#what-the-other-benchmarks-leave-open) left three suspects. One was a bug, one was mostly noise, and one is real and only partly won back.

These ran in turn on a quiet machine of 32 cores, whose host withheld under 0.3 s in each round. Three benchmarks ran side by side on 8 cores each and shared a disk, and 0.3.0 (39af10a5) ran after ff381bf9 on the same cores.
`rules` had 10,000 rows and ran for 4 s. Times are in milliseconds.

| | 0.3.0 | ff381bf9 | With the mends |
| --- | --- | --- | --- |
| Others' calls beside 1,000 connections that scan, p99 | | 81, 22, 36 | 5.2, 5.2, 4.3 |
| The same if they sort | | 137, 201, 58 | 4.0, 4.0, 3.4 |
| The same with no abuser, which is the limit | | 4.4, 3.1, 6.3 | 3.7, 3.5, 3.4 |
| A tick of 100,000 rows reaches players, p50 | 117, 114, 114 | 131, 123, 121 | 122, 117, 118 |
| Its p99 | 193, 177, 198 | 290, 197, 193 | 180, 174, 176 |
| Thousands of changes of permissions a second | 83, 75, 91 | 59, 62, 55 | 55, 67, 53 |

The client that watches every monster was closed as lagging in one run of each version.

## Calls beside 1,000 connections

The cause was in [the writer's logins](bugs/logins-of-one-player-hold-the-writer.md), and had nothing to do with scans.

## Large ticks

**They were not twice as late.** The benchmark nearly fills its 8 cores, since four nodes keep seven copies of the world. So whatever else runs on the machine turns into a queue. On a busy machine, 0.3.0 had a p99 of 801 and ff381bf9 had 422.

The profile did show a cliff, on the edge where one client watches the whole table beside those who watch zones. Its committed thread took twice the others' time.
A commit is [left to the router](cell-tables.md) only if it cannot bring a client too many bytes, and that bound counted each whole row for each form of query. So the tick went the long way, which encodes every row twice.
An update that leaves its row in its topics is now counted as it was logged. Two smaller changes came with that: a short text is stepped over without a call, and the history and the router's instructions take a large commit's room at once.

`cargo bench -p worldkeep-views -- herd` times one node's work for a tick, router included. These ran in turn on a busy machine. The first two lines show the smaller changes alone.

| Who watches | Before | After |
| --- | --- | --- |
| Nobody | 45, 38 | 45, 34 |
| A quarter of the zones | 85, 56 | 63, 50 |
| Those, and one client the whole table | 126, 99 | 73, 62 |

**The limit** is about 40 ms, by estimate: 17 for the logic at the best rate of `./bench sweeps`, 4 to send and sync 2 MB, 13 to replay and 5 to route. A tick takes three times that.
It is one transaction, so each stage waits for the last, and none can be shared out. Replay took 1,500 instructions for a row, of which a third read ahead and a quarter applied the patch, and no other part stood out.

## Changing permissions

It makes about 0.7 times the calls of 0.3.0. On a busy machine the two made 51,000 and 52,000, and the committed thread took 12% more for each call.

**The limit** is about 1.5 µs, by estimate, to replay the commit, look up one zone and encode ten rows. A commit takes over ten times that.
It binds the player's query again from its plan, compares all its topics, and sorts the rows twice so that their order shows nothing hidden. No function has over a tenth of the time. It also grows with the permissions that the player keeps, by about 6,000 instructions for each.
A fifth of that went to taking each followed row's key five times. That is now done once. With 30 kept permissions, `cargo bench -p worldkeep-views -- permits` went from 57 and 55 µs to 51 and 51, and with none it gained nothing.

Coming near the limit needs a binding that takes only the one row that changed. It must show no more of hidden rows than today's, and was not attempted.

## The mends of 0.5.0

[Whole runs](what-the-mends-of-0.5.0-cost.md) could not show a small cost, so Emberfall's steady load was profiled with 8,000 players, once with 0cc837cd and once with ff381bf9.
The three committed threads had 21,821 and 22,457 samples. That is 3% more, but the writers, the replicas and the HTTP threads all rose by 4 to 5%.
No function changed by over 0.3% of the thread. The only new one counts a resume's public bytes, and had 0.25%. So there was nothing to win back.
