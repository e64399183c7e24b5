# A window that follows the syncs

**Problem.** With two voters starved and the primary's disk at 12 syncs a second, commits fell from 60,000 a second to 2,300, though group commit could carry the load.
On one machine, syncs that swung between 5 and 120 ms got 10 to 12% of calls refused, and the same disks refused none if they were always slow.

**Cause.** [The window](surges.md) was what the nodes had applied in the last 50 ms and two delays. While that is shorter than two syncs, each trip shrinks it. The delay could rise only on an empty way, or
in a trial that a recent queue forbade. Meanwhile the late records passed for a queue, so the waits counted as load.

**What makes it hard.** A sync takes all that waits. Under a steady load, a disk that slowly grows slower and one that is slightly short of bandwidth give the very same series of sizes and times.
So the replica's own sync times would tell the writer nothing that it cannot time itself, and we did not pass them on. Only an experiment tells the two apart.

**Measured** in the surges' rig, with `swings.rs`. A run of that took minutes on a busy machine, so designs were compared in a throwaway model with the real window, a fluid writer and 80 to 600 seeds for each row.
The model refuses a call that has waited 150 ms for load, and its clients never hold back. A cell has the worlds with any refusal, or the middle and the worst world's p99 in ms.

| World | 0.4.0 | Narrow and compare | Probe the whole way | Two stages (kept) |
| --- | --- | --- | --- | --- |
| Syncs step, ramp or scatter up to 400 ms, the primary stalls, and there is room for 5 times the load or more | 330 of 400 | 31 of 600 | 100 of 600 | 0 of 400 |
| The same with room for 2.5 times | 73 of 80 | 9 of 120 | 57 of 120 | 1 of 80 |
| The same from 2 s after a surge | 70 of 80 | 13 of 120 | 44 of 120 | 0 of 80 |
| A surge on a narrow disk | 293; 2,585 | 468; 3,981, with feeds | 320; 717, with feeds | 352; 652 |
| A surge on a narrow feed | 231; 371 | | | 235; 372 |
| A narrow feed that stutters | 588; 1,027 | 2,827; 6,376 | 1,490; 6,504 | 608; 1,277 |
| A narrow disk whose syncs swing up to 80 ms | 995; 2,544 | 1,635; 6,068, with feeds | 605; 1,640, with feeds | 1,130; 2,140 |
| A narrow feed behind such a disk | 419; 1,389 | | | 536; 1,374 |
| A disk suddenly has a fifth to 70% of the bandwidth that the load needs | 300; 3,153 | 1,497; 17,447, with feeds | 486; 17,562, with feeds | 698; 16,253 |
| A surge on a narrow and long link between voters | 291; 430 | | | 435; 994 |
| The share of a full feed that is used after it has grown longer | 57% | 94% | 88% | 93% |

- **Narrow and compare** ("Try telling a long way from a full one by narrowing the window") halved the window after a late trip, and took the way for long if the rate fell. One noisy trip then made a queue
  pass for length, and the window is a multiple of the length. The lesson: never take a time for the way's own if a queue may be in it.
- **Probe the whole way** ("Try probing the whole way before late records count as load") let the way run empty and sent one small record. That leaves a far feed idle for a round trip, and narrow surges in the rig
  used only 74 to 88% of such a feed. A probe of the disks alone costs a narrow disk one quick sync.
- **The whole time of a sync that is mostly unexplained**, with no probe, was not committed. It took slow ramps for queues, and gave narrow disks queues of seconds.
- **One rule for both stages** was the hope, since it would have deleted the trial of a longer way. Two versions of it refused calls in 14 and 37 of 80 worlds whose feed grew longer, where the trial refuses in none. So the
  nodes' stage keeps its rules, and the window has more code than before.

**Choice.** The writer times the disks apart from the nodes. The part of a sync that its size does not explain at the highest recent rate cannot be a queue, so the window grows by it at once, and keeps it for some seconds.
Late syncs count as load only after a probe. The peak of the window became a peak of the rate, so a longer delay widens the window without first carrying more.
A full feed has no gaps, so after four trips with one the writer lets it run empty, and the old rule times it anew.

**In the rig,** before the changes below, 20 of the 24 worlds of swings had refusals, up to 52,599 calls, and none has now. Their p99 was up to 4.5 s, and is now about two syncs in most.
Both tests of disks and links that grow slower, which were expected to fail, pass. `slower-disks-close-the-writers-window` refused 0 of 107,405 calls on real nodes.

**Cost.** A narrow disk's surge is noticed one drain later, so its p99 in the rig is 288 to 476 ms, where it was 283 to 363. With syncs that swing too, overloads have a p99 of 410 to 850 ms in place of 280 to 440,
and use up to 10% more of the room. One such world takes about 1,400 ms, against 851, and uses 72% of the room, against 37%. It misses the bound that the new test was given beforehand, and is listed as a known issue.

## What the simulator then found

The table's last column is from before this. The rig and the model have one disk, and passed. The simulator has three, and 9 of its first 60 surges did not recover, all with narrow disks.

- The voters' syncs are out of step, so a long wait could end with few bytes durable, and passed for a slow sync. A wait is now explained by all the bytes that were waiting when it began.
- Calls cost nothing there, so one slice wrote many windows, and a probe had 400 KB. A slice now ends at the window's edge.
- A probe shared its sync with what was written 10 ms later. The writer now waits until the probe is durable, and that wait is no load.
- In a surge with narrow views, a whole sync's records passed for one that was alone, and the nodes' delay grew with each trip.

All 60 then passed. Of the 41 without faults, 17 had outcomes later than 500 ms, against 11 before this work.

**Left.** With these changes the model refuses some calls in 3 of 400 worlds with ample room, in 3 of 80 with room for 2.5 times the load, and in 3 of 80 after a surge. They were not traced.
Its worst case of a disk that suddenly loses bandwidth fell to 5,785 ms.

On real nodes with 8,000 players, one run each with a slow disk on the primary, with slow disks everywhere, and with two starved voters and a slow disk refused no call.

## Wrong guesses

- The writer hears of one sync in several messages. Taking the first for the whole made every full sync look slow, and the queue grew without end.
- We expected to mend [long calls on a narrow feed](bugs/long-calls-shut-out-calm-players.md) by not taking a long record's time for the way's delay. Calm calls then wait behind each long one at the writer, and were spared in 0 of 24 phases.
  Not counting the time after a long wait as load made that 4 of 12, which is no better than before. Neither was kept.
