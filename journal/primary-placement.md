# Moving the primary, and rationed disks

## The problem

A primary handed over only after its disk had hung for 2 s, and only if it heard both standbys. So it stayed with syncs of 1.5 s,
on a link of 3 Mbit/s, 60 ms from both standbys, and with a hung disk while one link was cut. And a log that syncs as often as it
can spends a cloud disk's ration early in each period.

## One figure in place of four rules

| Option | Result |
| --- | --- |
| A threshold for each fault | Only reasoned about. Where all three voters are slow, each would pass the role on. |
| Try another primary, and compare | Only reasoned about. Every trial is a failover, and load alone would cause them. |
| Each voter works out the commit time that it would give | Chosen. Disks, distance and queues are one comparison, and a standby that reaches the third voter says so by having a figure. |

A standby's link is idle, so under load alone its round trip beats the primary's. It therefore sends a padded ping before it counts
as healthier. The first version always sent 256 KiB. In a test with links of 13 kB/s that held a recovering voter's copy up for over
15 s. The padding is now a second of the log, at its rate since the queue began, and 256 KiB at most.

The rests come from a test in which slowness follows the role. It allows 14 moves in the first minute, and 3 in the fourth.

## Finding a ration

| Option | Result |
| --- | --- |
| Always keep syncs 4 ms apart | Only reasoned about here. It would add 2 ms on average on every quick disk. |
| Widen the gap by a step at each stall | Only reasoned about. Each step costs a stall, and stalls from other causes would widen it without end. |
| Count the syncs between two stalls | Chosen. The allowance is spent at both ends, so one interval gives the rate. |

The test's disk allows so many syncs in each 100 ms, and a sync takes 0.4 ms. With 1,000 calls a second for 130 simulated seconds,
the p99 of a commit was 3.1 ms at 600 syncs a second, 4.9 ms at 300, and 10.3 ms at 200.

On separate machines with no ration at all, every voter then had a gap of 3.8 to 5.5 ms before play began, and kept it. From 3 to 11
stalls had set it, probably among the seeding's large syncs. So large syncs are now no evidence, and a first gap is a short trial.
That costs a disk which is really rationed one more stall.

A checkpoint syncs every 256 KiB, and so spent the ration by itself. Through one of 32 MiB at 300 syncs a second, the p99 was 140 ms.
With the checkpoint paced it is 7.6 ms.

## With real processes

All of these ran on one machine that other work kept at a load of 30 to 90 on 32 cores, once each. The runs with players had a clean audit. A preloaded
library slowed or rationed `fdatasync`, and slowed `getaddrinfo`. No separate machines and no real cloud disk were measured.

| Condition | Result |
| --- | --- |
| The primary's syncs take 1.5 s; 1,000 players | Another voter leads after 2.1 s. No call is refused. |
| The primary is 60 ms from all else; 1,000 players | It hands over once, before the phase begins. |
| Its links carry 3 Mbit/s; 4,000 players | It hands over after 2.4 s. No call is refused, and no client dropped. |
| The same, with a queue of 30 packets and no segmentation offload on loopback | It hands over after 2.5 s, but 21,878 calls are refused and 98 clients dropped, and delays last to the end of the run. The cause was not found. |
| The same with the default queue, and 6,000 players | An election replaces it after 2.5 s. 27,126 calls are refused, and 81 clients dropped. |
| All disks allow 300 syncs a second; 1,000 players | p99 is 79 ms with release 0.1.0, and 32 ms with this version's debug build. Other changes lie between the two. |
| Names take 5 s to look up, and all voters restart | Ready after 5.7 s. Release 0.1.0 is not ready in 20 s. |

[Later work](slow-disks.md) paced the rest of the disk's work.

## Hand-overs under load alone

During one collapse on separate machines the primary handed over twice, with 253 and 172 ms of commit time against 23 and 15. Nodes
were sending millions of calls again, while the log held little but timers. A successor only had to show that its link carried eight
times the log's rate, which any link did. In the harness, inputs that fill equal links and leave no record moved the primary in the same
way. The test now counts the inputs that reach the primary too. That run's links were not measured, so this is its likely cause only.
