# Where the peak's time goes

## The question for separate machines

On one machine the peak holds 50 ms, and on separate machines it does not. One machine cannot show why, because its nodes share one clock, one host and a network without limits.
So we ask of the smallest cluster that has the peak's 96 server cores: how long does each step of a change take, beside the least that it could take, and why are the last players last?
We ask it before changing anything for slow machines, and again afterwards, in turn with 0.4.0.

## The method

Three voters of 8 cores, 18 edges of 4 and 36 machines of bots with 4 cores each played all 100 s of `peak.toml`, with TLS and an MTU of 60,000. The nodes had their default files, but for the limit on connections from one address.
Each machine's players began on two edges, and knew all 18. The machines were virtual and shared, and were taken as they came. Their traffic goes through tunnels that use their own cores.
The steps of a change are from the nodes' own traces of one call in a thousand. The use of the cores is from `/proc/stat` and each thread's `schedstat`, read once a second on every machine.

**The limit.** The quickest round trip between two machines is 2 ms. A change crosses the network six times: to its edge, to the primary, to a standby and back, to an edge, and to the watcher. A standby that has synced an entry can pass it on at once, which saves one of them.
Five crossings and one sync of about 1 ms give a caller's own result 6 ms. The edges passed 1.7 to 1.8 million frames a second in all, so each of 40,000 players can get one every 22 ms. That gives other players 17 ms typically, and 28 at worst.

## Before the work on slow machines

This is one run of commit ff381bf9. Its audit was clean, no healthy client was dropped, and the clocks' error was at most 6 ms.

| ms | The limit | Steady | Market storm | Slow readers | Reconnects |
| --- | --- | --- | --- | --- | --- |
| Own result: typical; p99 | 6 | 14; 72 | 16; 89 | 20; 260 | 16; 92 |
| Changes nearby: typical; p99 | 17; 28 | 23; 78 | 24; 95 | 29; 241 | 24; 95 |
| The p99 of the slowest class of change, which is the score | 28 | 80 | 95 | 260 | 98 |
| The score by machine of bots: the middle one; at 90%; the last | 28 | 71; 92; 229 | 91; 105; 172 | 251; 268; 406 | 73; 144; 201 |
| Cores of 8 that the host withheld from the primary; from the standbys | 0 | 0.9; 0.9, 3.6 | 2.3; 0.2, 1.9 | 2.9; 0.2, 1.3 | 1.9; 0.3, 2.3 |
| Calls refused | 0 | 0 | 0 | 5,300 | 0 |

| Over the whole run | The limit | The middle edge | At 90% | The last |
| --- | --- | --- | --- | --- |
| Mean ms to leave the edge | 0 | 0.8 | 1.0 | 1.2 |
| At the writer | 0 | 2.8 | 3.6 | 4.6 |
| Becoming durable | 1 | 3.4 | 3.7 | 4.0 |
| On links between nodes | 3 | 7.3 | 8.9 | 9.6 |
| Applying and routing | 0 | 1.4 | 2.1 | 2.4 |
| Waiting for a watcher's frame | 11 | 13.3 | 17.6 | 19.7 |
| Cores of 4 that computed | | 0.6 | 0.7 | 0.7 |
| That were in the kernel, as for sending | | 1.1 | 1.3 | 1.4 |
| That waited for a disk | | 0 | 0 | 0 |
| That were idle | | 1.8 | 2.1 | 2.2 |
| That the host withheld | 0 | 0.4 | 0.7 | 0.9 |
| Share of the time that a session thread ran; waited for a CPU | | 25%; 13% | 28%; 18% | 31%; 19% |

The primary computed on 0.5 cores and was in the kernel on 1.7, and its writer's thread ran for 24% of the time. The hosts withheld 0.4 cores from the middle machine of bots, 1.3 at 90%, and 2.1 from the last.

**Why the last were last.** A typical change takes 1.4 to 1.7 times the limit, and the p99 three to nine times it. No machine was busy, so it is the tail, and it comes of machines whose hosts withheld time.

- The primary lost up to 2.9 cores and kept the lead, though one standby lost only 0.2. In the worst phase the slowest hundredth of the traced calls waited 160 ms for the writer, where the mean was 6. All machines of bots then had about the same score.
- The other standby lost 1.3 to 3.6 cores, and fed half of the edges throughout. The slowest hundredth of the calls spent 21 to 91 ms on links, and even the best edge's mean was 6 ms.
- One stall got 5,300 calls refused, though the writer had room for four times the load.
- Slowness wanders. In each phase another edge was the worst, with 0.9 to 1.8 cores withheld. A starved machine still shows idle cores, so its threads are woken late, and are not short of work.
- The two slowest machines of bots lost 1.4 to 2.4 cores themselves. No server can mend that, and each of them has 2.8% of the players, which is enough to decide a p99.

So the work is to move the slow machines' share elsewhere: the lead, the feed and the players. A stall must also cost only delay.

## After the work on slow machines

The changes are those to [the lead](slow-voters.md), [the feed](slow-sources.md), [the players](players-on-slow-nodes.md), [the writer's window](writers-window.md) and [the spacing of frames](spacing-frames.md).
This is the middle one, by its score, of three runs of commit d73f5f0b on other machines of the same kind. Its audit was clean, nothing was refused or dropped, and the clocks' error was at most 6 ms.

| ms | The limit | Steady | Market storm | Slow readers | Reconnects |
| --- | --- | --- | --- | --- | --- |
| Own result: typical; p99 | 6 | 14; 58 | 15; 57 | 13; 57 | 15; 64 |
| Changes nearby: typical; p99 | 17; 28 | 23; 66 | 23; 64 | 20; 62 | 22; 71 |
| The score | 28 | 67 | 67 | 64 | 74 |
| The score by machine of bots: the middle one; at 90%; the last | 28 | 43; 81; 408 | 50; 76; 120 | 48; 82; 191 | 47; 108; 291 |
| Cores of 8 that the host withheld from the primary; from the standbys | 0 | 0.5; 0.9, 0.8 | 0.4; 5.0, 0.7 | 0.2; 4.8, 0.2 | 0.5; 4.5, 0.2 |

| Over the whole run | The limit | The middle edge | At 90% | The last |
| --- | --- | --- | --- | --- |
| Mean ms to leave the edge | 0 | 1.1 | 1.2 | 1.4 |
| At the writer | 0 | 1.0 | 1.0 | 1.1 |
| Becoming durable | 1 | 1.2 | 1.3 | 1.3 |
| On links between nodes | 3 | 5.1 | 7.5 | 8.2 |
| Applying and routing | 0 | 1.2 | 2.5 | 2.5 |
| Waiting for a watcher's frame | 11 | 11.6 | 16.7 | 20.7 |
| Cores of 4 that computed | | 0.9 | 1.0 | 1.1 |
| That were in the kernel, as for sending | | 1.3 | 1.5 | 1.6 |
| That waited for a disk | | 0 | 0 | 0 |
| That were idle | | 1.5 | 1.8 | 1.9 |
| That the host withheld | 0 | 0.2 | 0.8 | 0.9 |
| Share of the time that a session thread ran; waited for a CPU | | 31%; 21% | 36%; 31% | 40%; 32% |

**Why the last were last.** A typical change takes 1.2 to 1.4 times the limit, and the middle machine's p99 is within twice the limit. The score is 2.3 to 2.6 times it.

- One standby lost 5 of its 8 cores from the second phase on. All edges had left it by the next sample, 4 s later, and the links became no slower. The first table's standby kept its edges.
- The four slowest machines of bots each lost 1.6 cores or more in some phase. Each has 2.8% of the players, so one of them is enough to decide the p99.
- Two edges lost about a core, and their calls spent 7 to 8 ms on links where the best spent 4. One was emptied once it lost 1.9 cores. The other never passed the bound, and kept its players.

### Every run

A row has the p99 of the four phases. Rows with the same letter had the same machines, and are in order. All audits that ran to their end were clean.

| Machines | Code | p99 | Moves | Healthy clients dropped | Calls refused |
| --- | --- | --- | --- | --- | --- |
| A | ff381bf9 | 80, 95, 260, 98 | 1,020 | 0 | 5,300 |
| B | The first form of all changes | 148, 148, 147, 297 | 59,504 | 2,427 | 0 |
| B | 0.4.0 | 154, 106, 153, 177 | 3,068 | 0 | 0 |
| B | The first form again | 179, 135, 367, 154 | 56,205 | 884 | 0 |
| C | With more slack for receivers, and patience with late nodes | 74, 119, 90, 59 | 20,513 | 0 | 0 |
| C | 0.4.0, whose primary lost up to 4.9 cores | No score, 97, 127, 58 | 985 | 0 | 189,204 |
| D | 0.4.0 | 96, 72, 114, 121 | 3,049 | 0 | 0 |
| D | d73f5f0b | 50, 56, 60, 53 | 5,843 | 0 | 0 |
| D | 0.4.0 | Lost | | | |
| D | d73f5f0b | 67, 67, 64, 74 | 2,443 | 0 | 0 |
| D | 0.4.0 | 94, 66, 79, 91 | 3,109 | 0 | 0 |
| D | d73f5f0b | Lost | | | |
| D | 0.4.0 | 93, 59, 52, 64 | 2,908 | 0 | 0 |
| D | d73f5f0b | 78, 125, 86, 112 | 12,875 | 0 | 0 |

The two lost runs were played to their end. Our schedule then stopped their audits, after 19 and 30 s, and so they have no report. The manual's second pair is made of the two runs between them.

**The first form did harm, and only these machines showed it.** It passed its model and the runs on one machine. Here a host's withholding follows the node's own load, so an emptied node looked well and was filled again, while the receivers grew to 4,600 players.

### What stands in the way

The aim was half of 0.4.0's p99 in each pair, or 50 ms. One pair of three met it, and the last pair was a third worse.

- **The bots' own machines.** In the worst phase of the last run, two machines of bots that lost 2 cores had p99s of 473 and 212 ms, and the third slowest had 112. The score is of all players, so it measures those machines too.
- **Nodes that are only somewhat slow.** They lose a core of four in short stalls, which hardly shows in their timers. They keep their players, and each has over 5% of all. A lower bound is untried, and the first form showed what eagerness costs.
- **Moves are not free.** The last run had four edges that came and went, and made 12,875 moves. Its middle machine of bots was slower than 0.4.0's in three phases of four. We did not separate the moves' share in that from the hosts'.
- **The lead never moved** in these runs, since the primary happened to be on a good machine. So only one machine has shown that it does. In a run with twice the players, the primary lost 2.9 of 8 cores for the last 30 s while both standbys lost 0.6 or less, and it kept the lead.
- **The edges' packets.** An edge passes about 100,000 frames a second, which sets the 22 ms between a player's frames. Every player that is moved to it lengthens that wait.

The changes were not timed one by one on these machines, whose noise is larger than any one gain. Each has its own figures on its page, from one machine or a simulation.
The servers use about 1.3 cores more than with 0.4.0, of 24. We have not traced that. Every node now has a thread that wakes 200 times a second, and waking is costly on these hosts.

### Twice the players

A pair on the same machines, of which three edges lost about 2 cores, dropped 1,635 healthy clients with 0.4.0 and 772 with the new code. A second run of the new code dropped one, and our schedule cut its partner off before the report.
The 772 left within one phase, in which one edge that lost 2.4 cores went from 646 players to none. We did not confirm that they were its players. While the second 40,000 arrive, the healthy edges have no known room, so the starved ones are given players again.
On the machines of the first table, ff381bf9 dropped nobody, with a p99 of 211 ms.

### On one machine

With sicknesses that are plain and last, the changes work: [the manual](../docs/performance.md#when-a-machine-is-slow) has three runs of `scripts/sick-machine` for each release, in turn. With one sick node the p99 stays at 20 to 26 ms, where 0.4.0 has 34 to 57.
The host withheld 81, 205 and 28 s of CPU time from the new code's three rounds of 307 s, and 43, 15 and 32 s from those of 0.4.0. With two starved voters 50 ms remain, since every commit needs one of them.

### The runs of 0.4.0 that the manual had

These were of commit a5aaf8fe against 0.3.0, and each machine of bots knew only two edges. [The parts of the peak](parts-of-the-peak.md#what-they-answered) has them.
