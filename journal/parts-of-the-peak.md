# What the peak's 42 ms are made of

## The problem

On 32 cores that also carry the bots, the peak had a p99 of about 42 ms, and the aim was three quarters of that. Before changing anything we wanted each part's size.

A trial build noted every 10 ms how long each session thread's oldest frame had waited, and how long each thread of bots had gone without emptying its sockets. It also noted every step of over 3 ms.
The figures are single runs with 40,000 players on an EPYC of family 25, whose host took under one core. All audits were clean but that of WebTransport's run, which collapsed.

## The time

| Part | Mean, ms | Its tail |
| --- | --- | --- |
| The bot sends its call | under 1 | 1.3 at p99 |
| The session thread reads it, which it does twelve times in a hold | about 1 (calculated) | |
| To the replica | 0.3 | 1 |
| The writer, nearly all of it its rest | 1.9 | 3 |
| The sync | 1.3 | 2. About 15 a second take over 3 ms |
| Links, applying, and the way to the session thread | 1.7 | 3 |
| **A caller's own result, in all** | **7.4** (median) | **17 at p99** |
| **The hold** | **24 to 26** | **31 at the 97th percentile** |
| The bots read the frame | 1 (median) | 3 to 7 at the 97th percentile |

The tails of single hops are the means of the slowest hundredth of calls. The hold is three quarters of the p99, and it is set by the 1.13 million frames a second that twelve full threads write.
The threads of all nodes were within 2 ms of each other, so the primary is no worse off than the others.

The bots are the second limit. They used 11.9 of their 14 cores in the market storm, and one of their threads then stayed behind for seconds. That phase had 52 ms, with the same holds as the others.

## A frame's CPU

| Part of a session thread | µs | Floor (estimate) |
| --- | --- | --- |
| The kernel: the receiver's half, which only loopback charges to the sender | about 2.8 | the same |
| The kernel: sending, and reading calls | about 4.0 | the same by sockets; 1.4 by AF_XDP |
| Packing | 0.8 | 0.5 |
| Fan-out | 0.6 | 0.3 |
| Seals | 0.3 | 0.1 |
| Paths, fetching ahead, sweeps and the rest | 1.9 | 1.0 |
| **In all** | **10.4** | **8.7** |

No function of our own has over 2.4% of the samples. A player sends 3.6 packets a second and gets 28, and reading them takes 5% of the thread. Segmentation offload joins only packets for one address, so it cannot help.

## Options

These took turns in one run of steady play, each for two scored seconds. None is outside the noise, and none was kept.

| Switch | Thousands of frames a second | Holds: means; 97th percentile | p99 of each second |
| --- | --- | --- | --- |
| As built | 1,116 | 24 to 26; 31 | 42, 42 |
| The writer never rests | 1,093 | 25 to 27; 32 | 43, 44 |
| Sockets are read four times as often | 1,136 | 23 to 25; 31 | 37, 47 |
| Both | 1,068 | 25 to 29; 36 | 43, 44 |
| 32 frames in a turn, not 96 | 1,153 | 23 to 25; 29 | 40, 36 |
| No packing | 1,194 | 22 to 23; 30 | 44, 38 |
| Freed memory is not returned | 1,136 | 24; 30 | 42, 37 |

Without its rest the writer saves 2 ms, and its further batches take a core, which lengthens the hold as much.

In runs of their own, five session threads a node wrote 1,364,000 frames a second and held them for 19 ms, but waited 1.4 cores' worth for CPUs. Most seconds had 34 to 39 ms, and the run 43.
Without the copies of a new link's first frames, the first three seconds still had 53, 46 and 45 ms, against 34 to 38 later. Why they are slower was not found.

Serving quiet clients first while there is slack was only reasoned about. It would keep a reserve for bursts, worth about 6 ms at the tail, and cost about 7% more frames, which is 3 or 4 ms.

So the aim was missed. All of our own code at its floor would shorten the hold by about 5 ms, and the bots would then have no CPU left for the further frames.

## AF_XDP

It had 43 ms, like the sockets, with session threads that rested for a fifth of the time. Its veth pairs are not loopback, so the [first ration](rationed-networks.md) held frames for 22 ms. The ration now rises faster.
The run that was to show the effect met a host that took ten cores, as did those on 8 cores.

## WebSockets

A frame takes a session thread 16 µs and the bots 18, two thirds of the first in the kernel's TCP. That is 730,000 frames a second and a hold of 45 ms, so 50 ms are out of reach with the bots on the same 32 cores.
With 25,000 players the p99 was 43 ms. [Shared writes](shared-sending.md#websockets) evened the threads out.

## Two suspected regressions

Lossy links had seemed 2 ms worse than in 0.3.0, on a busy machine. In turn on the machine above, 1,000 players at 20 ms and 2% loss had 38.1 and 38.7 ms, against 47.1 and 39.4 for 5655e407. The first second is slower in both.

Bytes for each delivery were worse, at 12.0 against 11.7 in those runs of 8 s. We take the cause to be the message that tells a client where to go if its node is lost, which has other nodes' names. It was sent again whenever a client became busy or quiet,
and one near the threshold changed every few seconds. Each change now doubles the time that a client needs to count as busy again, up to 24 s.

That won back only about a quarter. With 500 players for 15 s on a busy machine, 0.3.0 had 11.27 bytes, the build before the change 11.42, and the one after it 11.39, with slightly more frames.
A capture showed why: the message has about 80 bytes, and nearly every client gets one when it first becomes busy. That is paid once for each connection. Leaving out names that have not changed would need a line in each SDK, and was not built.

## The last question for separate machines

The ration was mended after the runs above, and the mends were tried only in a model. No fault has been timed on separate machines since clients began to leave a lost node on the voters' word.
One machine can show neither. Does 0.4.0 hold the peak on 96 server cores, in turn with 0.3.0? How soon are the players of a killed, frozen or silent edge live again, when there are twelve edges?

The first runs kept each machine of bots on one edge, and one starved machine of bots then got [its healthy edge relieved](bugs/a-full-network-stays-full.md). So the question is asked again after that mend, with each machine's players spread over all edges, as real players would be.

## What they answered

All runs had TLS, an MTU of 60,000, machines as they came, and clean audits. The old side is 0.3.0 with its own runner. A cell has the p99 of each of the four phases, in ms. They were cut to 15 s, except in the very first run.

| Set-up | 0.4.0 | 0.3.0, in turn |
| --- | --- | --- |
| A: 3 voters of 6 cores, 19 edges of 4, and 19 machines of bots, each on one edge. The commit is 6d1d98fa | 207, 2,040, 504, 156 | 373, 159, 111, 74 |
| | 116, 126, 143, 97 | 235, 266, 258, 379 for changes nearby |
| The same, with a thread of the lowest priority spinning on every CPU | 111, 133, 127, 156 | |
| B: 3 voters of 8 cores, 18 edges of 4, and 18 machines of bots, each on all edges. The commit is a5aaf8fe | 138, 159, 522, 1,417 | 134, 159, 180, 176 for changes nearby |
| | 90, 241, 391, 1,262 for changes nearby | 127, 167, 176, 194 for changes nearby |
| | 89, 129, 281, 373 for changes nearby | 170, 175, 172, 159 |
| C: B's servers and commit, and 36 machines of bots, each on two edges | 246, 175, 264, 696 | 45, 315, 96, 65 |
| | 47, 79, 46, 47 | 82, 121, 81, 118 |
| | 75, 74, 57, 50 | 140, 75, 87, 91 |

**No run held 50 ms.** We tried the three set-ups in that order, and chose C for the manual after seeing the first two, because only there were the bots not the limit. Both versions got each set-up.

**In A, the choice of primary decided the run.** One voter's host withheld 3 to 3.7 of its 6 cores. It became the primary in the first run of 0.4.0 and the second of 0.3.0, and a call then spent 10 to 42 ms at the writer and 9 to 16 in the sync, where it otherwise spent 1 to 4 and 2 to 5.
Neither version handed over. [Placement](primary-placement.md) compares syncs and round trips every 100 ms, in a way that favours the primary, and does not count the writer's wait. We left that, since a host that steals time must not cause elections.
We had guessed that most stolen time was the wait to wake an idle CPU, which spinning would avoid. It was not: the starved voter still lost 3.2 cores.

**In B, 0.4.0 was worse, and grew worse through each run.** Its ration rose from about 1.25 to 1.65 million frames a second, where 0.3.0 stayed near 1.4. The slower machines of bots were full at about 1.45, and their players fell seconds behind.
Those were a minority on every edge, so no edge saw its middle client queue. Real players do not share a processor, but a group behind one narrow link would meet the same. This is in the known issues.

**In C, three machines of bots had broken links during the first pair,** which gave their players a p99 of over a second in both versions. The middle machine of bots had 36 to 57 ms with 0.4.0, and 38 to 115 with 0.3.0.
The hosts withheld over 0.9 cores from 1, 6 and 10 of the 57 machines in the runs of 0.4.0, and from 5, 17 and 12 in those of 0.3.0. **That flatters 0.4.0, so a gain is likely but not shown.**

### Faults with twelve edges

These are single runs of `steady.toml` with twelve edges of 4 cores. Times are in ms.

| Set-up and fault | Version | The hit players are live: median, p99, last | Healthy clients dropped |
| --- | --- | --- | --- |
| A, an edge is killed | 6d1d98fa | 557, 3,473, 20,316 | 2,581 |
| | 0.3.0, with the starved primary, which refused 1.7% of calls | The last after 1,260 | 1 |
| A, frozen | 6d1d98fa | 3,785, 16,056, 18,219 | 85 |
| A, cut off | 6d1d98fa | 1,286, 2,359, 2,507 | 1,458 |
| C, killed | a5aaf8fe | 348, 819, 1,335 | 0 |
| | 0.3.0 | The last after 1,194 | 36 |
| C, frozen | a5aaf8fe | 586, 1,483, 1,843 | 0 |
| | 0.3.0 | The last after 3,443 | 0 |

A's runs showed [the relief of a healthy edge](bugs/a-full-network-stays-full.md), which a5aaf8fe mends. C's differ in their machines too, so they do not prove that mend. The aims of 500 and 700 ms for 99% are missed.
The run with the cut also reported a p99 of 0 for the other players, since no thread of bots that timed it had any. The runner now reports no figure in that case.
