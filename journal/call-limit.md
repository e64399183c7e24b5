# A limit on calls in flight, and weights

**Problem.** With [pauses](surges.md) alone, 3,000 players on a feed of 10 Mbit/s lost 55% of their calm calls, and outcomes took
2.9 s. The nodes' metrics showed why. The log held about 125,000 refusals beside 20,000 commits. The writer wrote 20,000 of them at
once, which is a second of that feed, and up to 1 MB of calls waited before it meanwhile.

**Choice.** The node tells a client how many of its calls may be without an outcome: none for a pause, then one, then more as they run.
It holds any other client to the same number. The SDKs lost their own timing of pauses.

The node also compares each connection with its own usual rate, and the writer multiplies a call's cost by that weight. Use alone cannot
tell a busy player who goes on as ever from a quiet one at eight times her rate. This replaced the charge for refusals and the
counting of calls behind a sender's first. With skewed rates, in `crates/sessions/tests/surges`, calm calls refused behind a narrow
disk or feed fell from 9 to 25% to 2.5 to 8.5%.

Two other designs were only reasoned about. A rate for all, worked out from the refusals in the log, would let one hog slow everybody.
A window of one call with no pause would make 3,000 players wait 860 ms for that feed.

**Wrong guesses.**

- I took the stuttering feed for a false sign of a queue, and a stricter test of queues changed nothing. Standstills had run together
  for 2.4 s, and working off their calls took over 200 ms. Nothing is refused now while the lines are clearing.
- Limits were lifted when a node saw no refusals, which is also so while all are paused. The surge then began again every 2 s.
- The way's own delay followed a growing queue from 5 ms to 114 ms, after which waits no longer counted as load.
- Making refusals a slice at a time caused **a collapse for good** at 40,000 players: 3.3 million calls had no outcome. The writer
  served its lines only once it had read everything, and nodes sent every unanswered call again each second. The rig had missed it
  because reading cost nothing there. Reading now gets every other turn at most, and a node repeats only a connection's oldest request.
  With both taken out again, one of the simulator's 12 surges fails. The simulator also found a writer that only read for a second.
- Steeper weights refused more calm calls, since chance gives calm players weights of 2 and 3. Most of those that are left come in the
  first half second, when nobody can be told apart. With room for only 0.8 of the usual calls, that was 6 to 7%, so the rig's tests
  of skewed crowds begin at 1.0.
- Longer pauses and a slower growth of the limit moved a narrow writer's commits from 39% of its best to 44% at most.

**Real runs.** `surge.toml` with a calm tenth and shorter quiet phases, one run for each figure, at commits from cada570 on. On the one
machine these were debug builds, and its load average was 40 to 120. A thread was narrowed by stopping it for most of every 2 ms, and a
disk by making each sync sleep for its bytes. Every audit was clean, and no client was dropped.

| Narrowest | Commits a second | p99 to an outcome, ms | Calm calls refused |
| --- | --- | --- | --- |
| Feed: 10,000 players, 8 edges, 100 Mbit/s; before, 35,300, 506 ms and 2.3% | 46,000; 45,500; 45,500 | 401; 313; 234 | 0.4%; 0.2%; 0.4% |
| Feed: 3,000 players, 4 edges, 10 Mbit/s, with two checks before the first refusal | 5,600 to 6,500 | 498 to 799 | 3.8 to 8.1% |
| The same with one check (kept) | 10,100; 5,800; 5,600 | 1,835; 428; 340 | 0.8%; 6.2%; 4.6% |
| Disk: 3,000 players, 500 kB/s | 7,800; 8,300; 8,300; 8,300 | 590; 303; 330; 348 | 2.1%; 1.1%; 1.6%; 1.6% |
| Views: 3,000 players | 30,200; 27,200; 25,100 | 254; 340; 371 | 0; 0; 0 |
| Session threads: 3,000 players; the first and last runs had room | 31,900; 25,200; 30,800 | 65; 545; 309 | 0; 0; 0 |
| Writer: 3,000 players | 15,600; 11,800; 13,600 | 180; 193; 257 | 0.4%; 3.5%; 0.8% |
| Writer: 3,000 players, too slow even for their usual calls | 2,600 | 259 | 20% |
| Writer: 10,000 players, with the bots 264 ms late | 12,300 | 1,319 | 28% |
| Writer: 40,000 players on 27 edges of their own, at 6ffc06b; at fac48bb with larger voters | 63,500; 81,400 | 1,344; 848 | 33%; 7.2% |

Refusals ended within a second or two of the surge, except with the writer that was too slow and in the run that took 1,835 ms. The best steady rate was found only for the last row, where it was 119,000 a
second with no refusals and 150,000 with some.

**Not solved.**

- A narrow writer misses three of the aims at 40,000 players. A refusal costs it about as much as a call, 8 µs, and there is one for
  every two commits. Calls that wait in a line are not read ahead for. [Later work](queued-writer.md) took such calls out of the lines.
- In the run that took 1,835 ms, two edges fell over half a second behind and did not hold the writer back. I did not find out why.
- Clients that ignore the limit, as those of 0.1.0 must, need a record for every call. When held calls never grew too old to run,
  3,000 real bots of 0.1.0 on the 10 Mbit feed had results about 20 s late, and refusals went on for over 16 s after the surge. Now a call
  is refused once it has been held for one to two seconds, and the last refused call was made within 4 s of the surge's end. But those refusals
  then fill the feed: in the worst 5 s there were 1,354 commits a second, where holding kept over 4,000. These are single runs on a busy
  machine, without the audit, since that release cannot read the new backups.
- In the rig, a writer that needs 20, 30 or 40 µs only to read each call of a surge recovers, but misses the other aims: p99 was 0.56,
  0.89 and 2.1 s, and 6, 14 and 18% of calm calls were refused. Its test asserts the recovery alone.
- Calls that filled an edge's link toward the voters stalled its feed. [Later work](full-uplink.md) gave them a window.
- A few clients with hundreds of calls a second each number many before they hear of a limit. See [the simulator](../docs/internals/simulator.md#surges).
- Nothing holds the writer back for a narrow network between a node and its clients, and no surge was played on one.

A run with faults once ended with 1,013 calls without an outcome. Its bots were 86 s late, and their wait for outcomes ends 30 s after the
schedule, so they did not wait at all. Such a run still fails, and now says why. With the same workload and seeds, and
bots that kept up, the audit was clean.
