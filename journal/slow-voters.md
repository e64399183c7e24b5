# Measuring a slow machine, and taking the lead from it

## The problem

On separate machines, the primary lost up to 5 of its 8 cores to its host and never handed over, while one standby had nearly all of its own. On one machine, the lead
[stayed with a starved voter or went to one](bugs/the-lead-stays-with-a-starved-voter.md), and [stayed with a disk that hung for most of the time](bugs/a-stuttering-disk-keeps-the-lead.md).
The [commit times](primary-placement.md) that voters compared had no term for a machine that stands still, and charged its stalls to its neighbours.

## The measure

Slowness is the mean time that work arriving at a random moment waits for the machine. That is the sum of each stall's square, halved, over the window. It is a time, so it adds to a sync or a round trip.
A share of time would rate 3 ms of every 5 the same as 300 of every 500.

| Option | Result |
| --- | --- |
| Time each ping from when it was due | Only reasoned about. It gives ten samples a second, in step with any rhythm that divides 100 ms, and edges have no such pings. |
| The lateness of the replica's own timers | Only reasoned about. An idle replica sleeps for 50 ms, and a busy one is late by its own work. |
| Stolen time from `/proc/stat` | Only reasoned about. It misses a cgroup's quota and a stopped process, and says nothing of lengths. |
| A thread that only sleeps for 5 ms | Chosen. A process that is stopped for 30 ms of every 50 should read about 9 ms, and read 9.11 and 9.16. |

A host may withhold only some of a machine's CPUs, so the thread moves to the next one every 40 ms. No host at hand could be made to do that, so this part is untested.
The thread costs 200 wake-ups a second. The simulators leave it out, and tell the replica of each pause.

With CPUs of its own, a node read under 0.1 ms. On 32 cores at a load of 130, the median was 1 to 3 ms and the p99 15 to 40 ms. So no fixed threshold tells a sick machine from a busy one, and the lead goes only by comparisons.

## The figure

A voter's figure is the longer of its own sync and its quicker standby's time, plus three times its own slowness. Stalls are first taken out of round trips and syncs, down to the link's length and the round's quickest sync.
Without those floors, one hiccup a second would hide a disk that is always slow.

The factor of three is a judgement. In the harness, a primary's stalls raised the mean of a call by about twice its slowness, and the p99 by three to fifteen times.
But the harness gives the writer no work, while a real writer that stands still for 60% of the time also has 40% of its capacity.

A move needed the figure to halve. With syncs of 70, 45 and 1 ms, no move does that. So a standby whose own machine is twice as good now needs to gain only an eighth.
That cannot go round in a circle, because it orders the machines.

On separate machines, over two runs of the peak, a voter's figure followed what its host withheld. These are medians over 10 s, for voters of 8 cores:

| Cores withheld | Commit time |
| --- | --- |
| Under 1 | 1.5 to 4 ms |
| 1 to 2 | 2 to 6.4 ms, the higher ones when both other voters were starved |
| 3 to 4.6 | 4.7 to 11.4 ms |

So real stalls are far shorter than the scripts' 30 ms, and half a machine is a slowness of only 1 to 3 ms. By the first rules, which wanted a gain of 5 ms on top of a halving, such a primary would mostly have stayed.
A slowness of 1 ms that is over three times the standby's is now a small gain. The primary was among the healthier voters in both runs, so no such move has been seen on separate machines.

## Comparing noisy figures

The primary counts with the better of its last figure and its last second, and a standby with the worst of those and its last 5 s.

Evidence used to drain twice as fast as it grew. These are the rates that were tried, on disks that hang in the harness:

| A good moment takes away | 1.4 s of every 2.4 | 1 s of every 2 |
| --- | --- | --- |
| Twice its length | No move | No move |
| Two thirds | Over 7 s in one run of two | Not reached in every run |
| Half | Under 7 s | Over 12 s in one run of two |
| A third, which was chosen | Under 7 s | Under 12 s |

An older test demands that five stalls within 15 s move nothing, which bounds that rate. So rarer stalls have a slower rule: the primary's fifth worst of eight spans of 5 s must be twice the standby's worst.

The general test first compared mean times. One run of 30 then missed its bound: the lead stayed on a disk of 51 ms, with a mean of 84 ms against 35 under a starved voter. By the p99, which is what the benchmarks score,
that is 143 against 98. The test now goes by the p99, and that run still does not move.

## What a tester found

| Find | Mend |
| --- | --- |
| In an idle world, the lead left a starved voter for one whose syncs took 150 ms, since an idle disk has no figure. | Stalls count only while the primary commits. |
| After an ordered hand-over, the lead went back to the voter that it was taken from, though the third was as well. | Between equals, one that has not given up the lead comes first. |
| The lead left two starved voters for one that was 20 ms away, and calls got slower. | The round trip to the standby is taken off a gain that is less than a halving. |

## A standby with a slow disk

After the lead had left a slow disk, the p99 stayed at 45 ms against a usual 26 to 31. The first guess was that edges had only to leave that standby, but it was still 45 once they could.
Raft's window was 32 messages of any size, and a busy primary sends that many in 16 to 32 ms. So that standby got the rest only after each sync, and was late with commits that the other standby had made durable.

The window is now 1,024 messages for a standby whose syncs take 8 ms or more, while it lacks no more than 2 MiB. In the harness, the slowest call through such a standby went from 50 ms to under 6.
The runs with real processes were made at a load of 100 to 220, and showed nothing either way. A starved standby beside a healthy one delays no commit in the harness.

## Runs

Emberfall played 8,000 players on three voters and three edges, on 16 cores of a machine whose other work kept its load at about 100. The sickness lasted 15 s. A starved node was stopped for 30 ms of every 50, and a slow disk took 70 ms.
A cell has the median second's p99 in ms, before and during the sickness, and the share of the sick time's calls that were refused. Each is a single run, with a clean audit. The hosts withheld 2.6 to 4.1 cores in the first column.

| Sickness | Before | The new placement alone | With the first changes to the feed and to moving players |
| --- | --- | --- | --- |
| A starved primary | 28; 59, with no move | 28; 52 | 65; 45, in a noisy run |
| A slow disk on the primary | 30; 45 | 31; 45 | 26; 45 |
| Both, and a starved standby | 34; 133; 1.8%, with the lead on the starved standby | 29; 112; 4.1% | 24; 52; 0.9% |

So the placement alone gains little: the old primary stays slow, and goes on feeding edges and serving players. The refusals all came in the three seconds from the sickness's start. None of these runs had the new writer's window.

The lead moved 2.1 to 2.6 s after the sickness began. The successor was elected 1 to 20 ms later. In the harness, no call of a run with a move took over 100 ms with a starved primary, or 300 ms with a slow disk.

The three scripts that showed the bugs passed, in one run each. With two starved voters, 0.9% of calls were refused where 12 to 14% had been. The lead went to the healthy standby six times of six, and left the stuttering disk at its second stall.
Eight healthy worlds ran for 150 s each at a load of 105 to 135, half of them without the right to raise priorities, and none had an election.

## What it does not see

Busy programs that share the primary's CPUs hardly delay a thread that only sleeps, since Linux prefers such a thread. That is a [known issue](../docs/known-issues.md#a-node-is-short-of-cpu-time-or-bandwidth).
With 8,000 players and 24 busy loops on the primary's two CPUs, the p99 went from about 30 ms to 56, 87, 66 and 59 in four runs, and the lead stayed.

| Option | Result |
| --- | --- |
| The sleeping thread | It waited 0.25 ms, by the kernel's count. |
| The same at a low priority | A script read 1.3 ms beside 16 loops on one CPU, as it did at an ordinary priority. On a machine that was merely busy it read up to 36 ms. |
| The waits of the writer's and the replica's threads | They were 6.0 and 3.9 ms, against 0.04 and 0.33 on a standby. But a standby's threads have little to do, so where all voters share busy CPUs, the primary would always look worst. |

The last could work if it counted only beside a standby whose CPUs have idle time. That was not built.
