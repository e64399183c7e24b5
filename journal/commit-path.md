# A shorter way from a call to its result

On separate machines an own result took 19 ms at the peak and 12 at light load, and calls were refused while the writer had room. The floor is five links
(client, primary, standby, edge, client) and one sync. With the idle round trips of about 2 ms and the syncs of about 1 ms that we measured there, that is 6 ms.

## The question for separate machines

One machine has no links to speak of, and there the session threads decide. So only separate machines can tell whether an own result now takes
half as long at the peak, whether the primary bears a packet from every edge, and what pace of the feed is best. The layout is the one that measured
afed090d: 3 voters of 6 cores, 20 edges of 4, 20 machines of bots and a coordinator. With fewer edges they would be the limit themselves.

The first answer was no gain at all, with 1.9 ms for each link where an idle round trip can take 1. So a second round asks what the links cost by themselves,
and how much of the rest is BBR's pacing, the number of packets, and waking threads.
A third asks whether surges and stalling edges do no worse than before, which has only ever shown there, and a last one gives the figures.
That one also asks why a surge made a third fewer commits than under afed090d.

Those rounds left the peak's p99 worse than afed090d's. In their reports the median machine of bots has the same p99 under both builds, and one or two machines make the tail, mostly
in the first seconds. So a fifth round asks whether today's build still has that tail, and whether it is a queue in the network between an edge and its bots, or a stall of either machine.
It times that network beside the game. It needs all 20 edges, since only about one pair of machines in ten shows it.

## What they answered

Each figure is one run of 5 to 12 s with TLS and an MTU of 1,500, and every audit was clean. The rounds had different machines, so only a row compares. Their traffic goes
through tunnels that use the nodes' own cores. Figures are an own result's p50 and p99 in ms.

| Round | Build | Load | afed090d | The build |
| --- | --- | --- | --- | --- |
| 1 | 45f0658d | 2,600 players; the two had different primaries | 11.5, 37 | 12.4, 45 |
| | | the peak | 16.0, 42 | 16.5, 42 |
| 2 | 9a79b44d without BBR | 2,600 players | 9.8, 19 | 8.1, 17 |
| | and with 250 µs of gathering | the peak | 16.5, 32 | 15.5, 49 |
| 3 | 3e51a462 | the peak | 19.7, 39 | 20.7, 62 |
| 4 | 3e51a462 | 2,600 players | 11.0, 27 | 8.7, 23 |
| | | the peak | 21.0, 43 | 16.3, 111 |
| | | `action.toml` | 22.1, 53 | 24.7, 66 |

So light load gained about 2 ms and is 2 to 2.7 above its floor. **The peak gained little, and its tail was worse in three rounds of four.** Of its 16.3 ms, the three links between nodes
took 5.8 and the client's two about as much, which is twice their idle time. The nodes' own part was 5.6. So half the time is out of reach on that network.
[The fifth round](#the-fifth-round) explains the tail. The slowest traced calls mostly took under 50 ms inside the nodes, and a few edges made most of it. A build from before these changes had it too, in its one run.

| Also | afed090d | 3e51a462 |
| --- | --- | --- |
| Commits a second in `surge.toml`, rounds 3 and 4 | 154,000; 158,000 | 106,000; 153,000 |
| Calls refused in `action.toml` while each edge stops for 100 ms a second | none | none |

We blamed the 106,000 on the primary's extra packets, but a third as many gave 144,000 in round 4. The build from before these changes made 179,000 there.

### The fifth round

The layout was the same, with runs of 8 s in turn and clean audits. Each cell is one run: an own result's p50, and the worst class's p99, in ms.

| Load | afed090d | 1eaf504e | With [fresher round trips](bugs/full-network-is-noticed-late.md) |
| --- | --- | --- | --- |
| The peak | 23.4, 54 | 15.9, 61 | 17.8, 50 |
| | 17.7, 89 | 20.9, 61 | 16.4, 55 |
| | 27.9, 59 | 20.4, 187 | 24.6, 67 |
| `action.toml` | 21.6, 115 | 22.1, 55 | 34.3, 193 |
| | 25.6, 63 | | 21.6, 63 |
| With 20,000 players: commits a second; refused | 222,000; 25% | | 273,000; 6.6% |

**The tail is a queue in the network between an edge and its bots.** In the run with 187 ms, a bare UDP echo between one such pair took 160 to 200 ms for the first 2.5 s, and 20 after. Neither machine
stood still for more than 8 ms, and the slowest traced calls took 30 inside the nodes. All classes are late alike, so the new reads, which we suspected, are not the cause. The tunnels there pass about as many packets
as an edge sends, and fewer while the host takes CPU. afed090d meets the same queue, as in its run with 115 ms.

The p50 follows the CPU that the host takes from the primary: 1.3 to 1.5 cores in the three runs with 24.6, 27.9 and 34.3 ms. So these runs show no clear gain in it. The primary spends about 2.0 cores in the kernel,
where afed090d's spent 0.8 to 1.3. We take that for the cost of a packet from every edge.

With 20,000 players the writer is the limit. Calls wait 73 ms for it, and its thread runs for 79% of the time. The edges' committed threads are at most 62% busy.

## Each change by itself

"Simulated" is `latency_through_edges` at 60,000 calls a second: 20 edges, links of 0.9 ms and syncs of 1 ms. It is the p50 inside the nodes.

| Change | Simulated | Separate machines | Kept |
| --- | --- | --- | --- |
| A copy of calls goes straight to the primary | 7.08 to 6.04 ms; the primary gets 27,000 messages, not 12,000 | light: 8.9 to 8.1 | yes |
| 16,000 messages of feed a second, not 8,000 | 7.08 to 6.18 | peak: 17.9 at 5,000, and 16.5 | yes |
| No pace for the feed | 5.13 to 4.79 | peak: 15.5 to 16.3 | no |
| No gathering of entries | 5.17 to 5.18, with four times the messages | light: 8.1 to 7.5; peak: 17.5, against 15.5 with 250 µs | 500 µs, and none while entries are few |
| Reno on short links, not BBR | | `action.toml`: 28.9 to 25.9; peak: 16.1 to 15.5 | yes |
| No second copies of the feed | | peak: 20.7 to 16.9, and p99.9 149 to 56 | see below |
| Threads spin for 0.7 ms before they sleep | | light: 8.1 both ways | no |

Packets cost so much there that deleting the paces lost. One rule now serves calls, entries and the feed: three messages may leave at once, and then one in each interval.
Exact timeouts were not measured alone; without them every such interval was a millisecond. Nor was letting the main way's copy of calls wait for a report.

Second copies hide a paused standby, so they stay. Our reading is that a busy edge looked late by its link's shortest round trip, and was sent twice the packets for it. Lateness now goes
by the median round trip, and copies count towards the pace. That came after the last round, and is not measured.

A direct copy counts only if it is the edge's next bundle. After one gap the quicker way would stay ahead of the gap for good, so the primary keeps early copies until the main way fills it.

Overlapping syncs was not built. A call waits 1.8 ms at light load for syncs of 1.06, so it could gain 0.7 at most.

## The window

The writer's window was what the nodes had applied in the last 50 ms, so each stall closed it. It now keeps its peak for one to two seconds. In the surges' rig, with a writer that is
nine tenths busy and stalls of up to 100 and 150 ms, refusals fell from 40,757 and 46,532 to none. In narrow disks' and feeds' surges p99 rose by up to 14 ms of about 300.

At first slower disks then had 28,000 calls refused, since the way no longer ran empty to be measured. Dropping the peak at any late sync left 13,000. It is now ignored for a second after a sync of 100 ms.

The peak is ignored too while the nodes are 400 ms behind. At e799e0c2 the simulator's seed 9000000011, with narrow views, had a p99 of 5.0 s in its surge and did not recover in time. It had 4.0 s
with no peak at all and 4.2 s with this rule, and passed both ways. So the peak only added to an older overrun, whose cause was not traced.

In 108 more surges, 25 of the 66 without faults had outcomes later than 500 ms, against 31 before. One, seed 9000000064, fails: after a narrow feed its p99 is 26 ms, not 20. We guessed that the direct copy was still
resting, as any copy does after a queue. But ending every rest changed nothing in the run, and the surge is not the cause. In 43 further seconds of that seed, a second's p99 was 17 to 26 ms with the surge,
and 18 to 26 with none. The check compares one such second with two, so it can fail by chance. It is unchanged.

## The gap between syncs

Two close stalls of a shared disk set a gap for two minutes, and each later stall counted the paced syncs and widened it. A gap now needs three stretches with about as many syncs each, and is on trial
until the stalls have stopped with it and come back without it. One long stall still suffices, unless the disk has just done far more. In ten simulated minutes, three kinds of other
stalls gave a mean gap of 14 to 45 µs, and three rations cost 10 to 13 stalls.

## Faults on real nodes

Three voters and two edges each had a network namespace, on a busy machine, beside the same under afed090d. Bots on the edges made 3,000 calls a second, or 12,000 in the first two rows. Every audit was clean.
Each figure is the p99 to an outcome, in ms, in one phase of 4 to 8 s.

| Fault | afed090d | Now |
| --- | --- | --- |
| Only the edges' link to the primary is cut: both ways; one way | 226; 41 | 187; 112 |
| That link has 200 kbit/s; a round trip of 200 ms; 10% loss | 49; 71; 51 | 57; 78; 46 |
| The primary is killed; paused; cut off from the standbys but not from the edges | 83; 244; 211 | 74; 193; 173 |
| Disks allow 20 syncs in 100 ms, three phases | 60, 67, 58 | 55, 64, 58 |
| The voters' round trip jumps to 40 ms; then they lose 1% too | 334, with 346 refused; 257 | 438, with 259 refused; 180 |
| Each voter has 1.5 Mbit/s for its edges | 97 | 73 |

Phases without a fault took from 28 to 782 ms, so only large differences would show.

## Not done

The seven controllers of overload are [all still there](fewer-controllers.md). [Later work](wake-ups.md) widened the writer.
