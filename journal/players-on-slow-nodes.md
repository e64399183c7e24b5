# Getting all players off slow nodes

## The problem

A call that enters by a slow node is late for all who watch it, so the p99 gains nothing until under 1% of the players are on such nodes. [The earlier relief](late-nodes.md) took a quarter of one node's players a second, and stopped as soon as its frames waited under 40 ms.
On separate machines, five of 18 edges were short of CPU time at any moment, each for 10 to 60 s, and hardly anyone was moved. Moves have also [caused collapses](large-runs.md#five-times-the-peak), so more of them are no safe answer.

## What a node is judged by

| Figure | Shows | On an emptied node | What follows |
| --- | --- | --- | --- |
| How late its timers fire | A host that withholds time | Still shows | All players leave |
| A ping to the primary, with all queues | A slow or lossy link | Still shows | All players leave |
| How long its frames wait, as before | Too many players, or busy neighbours | Shows nothing | A quarter leaves, then a half, and so on |

The first two are sampled about four times a second. A figure lasts if it is in four of five samples, or in the mean of 3 or 10 s without the two worst. So one or two pauses of any length move nobody.
It is compared with the bad moments of the node that a third of the region is better than. The middle node would not do, since over half of a small cluster may be slow.

| Tried | Result |
| --- | --- |
| Pings every 250 ms exactly | They locked to a starved primary's rhythm, and two sound nodes were emptied for their links. The steps are now uneven, and the bound allows for the primary's stalls |
| Twice the others' usual figure | In a model of a machine with a load of 130, each node was emptied 0.12 to 1.4 times a minute. With their third worst sample of 40 in the bound, whole, that fell to between none and 0.7. Three quarters of it are used |
| That, and acting on one report | Equally slow clusters moved players in 16 of 400 seeds. Under four times the others' figure now takes a second period, which leaves 2 |
| Fullness by CPU time alone | Starved threads looked idle. With all six nodes stopped at random, 1,031 players moved though none was judged late, which we take for the primary giving them away. Fullness now counts only the time that the machine ran |

## How many the others take

| Option | Result |
| --- | --- |
| Two late nodes at most, or 15% more, as before | Five edges of 18 need 38% |
| By fullness | It [misses a lack of packets](large-runs.md#five-times-the-peak) |
| As many as would bring a node's frames to wait 35 ms, in proportion | Committed as "Empty slow nodes at once, as far as the others have known room". It [piled up players](bugs/relief-piles-players-on-a-few-nodes.md) on real machines |
| To 28 ms, by the root of the wait, and about one and a half shares at most | Chosen, in "Leave the receivers more slack, and keep them from being judged behind" |

A node that has twice the players that it can serve gives some back, and is trusted again only slowly. The slowest nodes are emptied first, and players [do not go round](bugs/late-nodes-pass-players-round.md) among the rest.
Each receiver has a pace of its own. In the model, choosing receivers by their room alone sent one node 5,883 players, and it became late in turn.

Logins are not refused on a slow node, since a client may know no other. They are asked to move at once, and ever more rarely if they stay.

## On separate machines

These are single runs of `peak.toml` on three voters, 18 edges and 36 machines of bots, with clean audits. The new builds also have the day's changes to the lead, the feed or the writer, so **none shows this change's gain by itself**.
The hosts' load differed from run to run, and the bots' machines lost up to two cores too.

| Build | The four phases' p99, in ms | Moves | Healthy clients dropped |
| --- | --- | --- | --- |
| The first form | 148, 148, 147, 297 | 59,500 | 2,427 |
| 0.4.0, on those machines | 154, 106, 153, 177 | 3,100 | 0 |
| The first form again | 179, 135, 367, 154 | 56,200 | 884 |
| With more slack, on other machines | 74, 119, 90, 59 | 20,500 | 0 |
| 0.4.0, on those | 189,204 calls refused, then 97, 127, 58 | 1,000 | 0 |
| The last form | 50, 56, 60, 53 | | 0 |
| 0.4.0, beside it | 96, 72, 114, 121 | | |

We had guessed that a starved machine's timers would be several milliseconds late. They are far less so. These are medians of the third run, for edges of four cores with up to 2,600 players.

| Cores withheld | Under 0.4 | To 0.8 | To 1.2 | To 1.6 | More |
| --- | --- | --- | --- | --- | --- |
| Timers, ms | 0.03 | 0.16 | 0.35 | 0.59 | 1.1 |
| The same on an emptied edge | 0.10 | 0.22 | 0.49 | 0.76 | 1.2 |
| Ping, ms | 4.6 | 6.2 | 9.3 | 12 | 14 |
| Frames' wait, ms | 16 | 21 | 29 | 42 | 34 |

**What stands in the way.** The bound of 1 ms finds only edges that lose about 1.6 cores. Half of it would find those that lose 1.3, but we had no run left to try it. On a busy day half of the edges are past that, and the others have no room for their players.
A receiver's machine may also be the next to slow down. The 884 drops came when an edge with 3,368 players lost 2.7 cores within two seconds. About a fifth of the attempts to move failed in their handshakes there, since a first attempt waits only about 50 ms.

## On one machine

Three voters and three edges had 9,000 players on 16 cores of a machine that builds kept overloaded. A starved node is stopped for 30 ms of every 50, for 15 s. The new side has the changes to the lead and the feed too.
A cell has the median second's p99 before and during that, and then the worst second from the fifth on. Nobody was dropped or refused, and all audits were clean.

| Sickness | 0.4.0 | Now |
| --- | --- | --- |
| A standby and an edge are starved, in turn with 0.4.0 | 26, 90; 132 | 28, 30; 44 |
| | 25, 88; 150 | 24, 29; 44 |
| | 22, 77; 113 | 238, 55; 578. The machine was stalling before the sickness began |
| The primary is starved | | 28, 27; 40 |
| An edge shares one CPU with three busy loops | | 27, 32; 35. Its players needed about 5 s, and 8 s in the first form |
| All six nodes are stopped at random | | 26, 118; 166, with no move |
| None | | 47, 47; 836, on the stalling machine |
| One of four edges' round trips is 150 ms longer, with 2,000 players and the first form | About 460 in every second, with no move | 418, 424, 58, and then about 25 |

With 20,000 players on all 32 cores, the form with more slack took 6 s to empty the standby and the edge, since the others' room showed only as they filled: 37, 44; 94. Receivers now stretch further for very slow nodes, which was not timed at that size.

Two runs without a sickness had 230 and 586 moves, and no node was judged late in either. With slow disks and 8,000 players there were 1,294, and 1,332 in 0.4.0. In that pair the primary was giving its players to roomy nodes, from before the sickness on.

In the model, seven tests fail without the bound on room, and seven without the timers and pings. With all 40 seeds in place of every fifth, one weak node stayed behind for 94 s of 600 where the test allows 60. That was not traced.
