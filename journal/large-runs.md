# Five times the peak, and a thousand machines

`capacity.toml` needs about 400 cores for its bots alone, so one machine cannot play it. Its last tries had refused 5 to 78% of the calls, and none had a profile.
Each round below began with its question. All had TLS, WebAssembly logic, real syncs and clean audits, and default node files but for `connections_per_address_max` and what a row names.

The machines were virtual AMD EPYCs of family 26 on shared hosts. Their traffic goes through a tunnel that runs on their own cores. Times are in ms.

## 1. Which part gives way first?

The suspects were the writer, an edge's committed thread, and a standby's link, which carries the whole log 30 times. Commit cd90ff9b played for 10 to 12 s, with voters and edges of 8 cores and an MTU of 60,000.

| Edges | Refused | Others' changes: p50, p99 | Mean wait for the writer | On links |
| --- | --- | --- | --- | --- |
| 59 | 2.6%, in the first 2 s | 114, 326 | 58 | 33 |
| 59, with `edges_max = 7` on voters and 3 session threads | none | 65, 193 | 20 | 23 |
| 28, which is 248 server cores | 20%, with 129,000 disconnects | 4,489, never | 104 | 59 |

- **The writer is nine tenths busy**, at 2.9 µs a commit. It was slowest in the first second, when [every call was its stream's first](first-calls.md).
- **We were wrong about the edges' committed threads.** They ran for 33 to 71% of the time, by their hosts.
- Short links [had been given BBR](bugs/a-busy-short-link-was-taken-for-a-long-one.md), and 21 edges [sat below relays for no reason](edge-feed.md#how-the-tree-is-arranged).
- With 7,100 players an edge's network is full even at the longest hold, so the goal of 250 cores cannot be met on these machines.

## 2. Where does the time on links go?

Is it BBR's, the frames' queue in the edges' networks, or the number of messages between nodes? The peak's steady phase played for 8 s on 12 edges of 8 cores, with an MTU of 1,500.

| Change | On links | Others' changes: p50, p99, p99.9 |
| --- | --- | --- |
| None | 8.3 | 23, 238, 514 |
| BBR only for long or lossy links | 6.0 | 23, 77, 236 |
| Never BBR, as in the next four rows | 11 | 25, 195, 360 |
| At most 80,000 frames a second on an edge, where it had sent about 150,000 | 6.3 | 35, **57, 64** |
| A quarter as many messages of feed | 8.7 | 27, 69, 222 |
| Two session threads | 25 | 25, 877, 1,343 |
| No direct calls or second copies | 8.0 | 27, never |
| Half the players | 7.0 | 20, 94, 145 |
| At most 110,000 frames | 7.5 | 32, 4,178, never |
| Half the players, on edges of 4 cores | 6.7 | 24, 59, 155 |

The tail is the edges' networks. Above about 150,000 frames a second they stalled now and then for 200 to 600 ms, and under 90,000 they did not. From the sixth row to the ninth, one edge's host took
3.4 to 4.6 of its 8 cores, so those rows say nothing of their changes. That edge was seconds late and kept its players. [Players now leave such a node](moving-players.md).

## 3. Can machines of one core play?

The tunnel joins the packets for one peer, and among a thousand machines an edge has dozens of peers. Two edges of 4 cores served 2,000 players on 48 small machines.
With 24 peers each the p99 was 35, and with 48 it was 50. An edge sent about 22,000 to 26,000 joined packets a second either way. So a worker's players begin on one edge, and know the others only to move there.

## 4. Do twice as many edges help?

That would keep each under 90,000 frames a second. Only the full size has both so many edges and so many commits. There were 119 edges of 4 cores, and the voters were the quickest three of ten machines.

| | Commits a second | Refused |
| --- | --- | --- |
| Default files | 30,000 | 93% |
| `edges_max = 12` on voters, and the primary's power cut after 12 s | 214,000 | 31% |

**The tree collapsed.** The log takes 10.5 MB/s, so 32 edges need 340, and a standby sent 290 at most. Our reading of what followed is that its queue delayed its word from the primary, so it called itself a poor source.
All its edges then went to the other standby, and those below relays came up as well. After ten seconds only 4 of 119 edges were below a relay, 100 hung on the primary, and 30 to 50 changed their source in each second.

| Option | Result |
| --- | --- |
| A smaller fixed fanout | Only reasoned about. At the peak it would put three more links into most calls, for nothing |
| A limit in bytes, whatever the network | Only reasoned about. It would deepen the tree on networks that have room |
| A node that sends over 80 MB/s, and whose middle link has a queue, keeps as many edges as fit in that | Chosen |

Edges also used to change between two full standbys for balance, and a standby sheds no edge that has only just come. So both stayed over their limit. An edge now moves for balance only to a standby with room.

## 5. Does that hold on a real network?

12,000 players at 25 calls a second make as much log as five times the peak, so 60 edges of 3 cores could tell. Within 2 s each standby fed 8 to 10 edges with 80 MB/s, and stayed so.
No call was refused, even when the primary lost its power. Commits resumed after 215 ms. The p99 of each second was 55 to 194 before, 479 in that second, and then 138 and 92.

## 6. The figures

What does the final code give in the three runs: `capacity.toml` twice, `capacity-troubles.toml` with a power cut, and `peak.toml` with a power cut on 1,000 machines?
And how does it compare with afed090d on 98 and 48 server cores, where the last answer was no gain?

### Five times the peak

Three voters and 59 edges had 8 cores each, which makes 496, and 118 workers had 4 each. The MTU was 60,000. The voters were the quickest three of the 62, and the primary was 1.35 times as quick as the next.
Each worker began on one edge and knew all. Every audit was clean. **The p99 of 50 was missed in every run**, and only the run with 150,000 players had no call refused.

| Players | Commit | Refused | Healthy clients dropped | Moves | p99 | Own result, p50 | Clocks' error: middle, worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000 | c69e15f0 | 33% | 119,528 | 103,298 | never | 455 | 4, 23 |
| 200,000 | c69e15f0 | 32% | 107,793 | 108,013 | never | 285 | 4, 10 |
| 200,000 that know one edge each | c69e15f0 | 370 of 18 million | 6,827 | 0 | 746 | 18 | 5, 36 |
| 200,000 | ca59e1f2, a first form of the mend below | 2,071 of 18 million | 5,176 | 62,908 | 1,327 | 24 | 4, 9 |
| 150,000 | c69e15f0 | none | 0 | 3,360 | 70 | 16 | 4, 7 |
| 100,000 | c69e15f0 | 62 of 9 million | 0 | 53,764 | 102 | 19 | 3, 8 |

**Relief of late nodes had made the first two collapse**, after 15 and 25 s. Session threads were a fifth busy, so each edge seemed to have room for four times its players. Edges grew from 3,390 players to over 6,000, their networks
stalled, and the edges that they fed became late in turn. [That room is now trusted for two late nodes only](late-nodes.md), and beyond it the others take 15% more. Relief still did no better at this size than no moves at all.

In the fourth row the voters' machines used 2.2 to 3.0 cores, the edges' 2.7 to 4.2 and the workers' 1.2 to 2.7. Hosts took up to 0.9 more. The busiest committed thread ran for 88% of the time, and the writer for 38%.

**[Mended afterwards](bugs/a-node-that-was-late-while-empty-stayed-empty.md).** In the last row, 17 edges were emptied from the first seconds on, and were filled again about a minute after the seeding. Our reading is that they were late while the world was seeded.
A node that is late with no players gets a limit of none, and keeps it for a minute. The same may have set off the moves in the other rows.

### With troubles and a power cut

`capacity-troubles.toml` ran once on the same machines, at 9259709c, which has the mend. The audit of 30,893,879 transactions was clean. The clocks' error was 16 for the middle worker and 61 for the worst.

| Phase | Commits a second | Refused | Healthy clients dropped | p99 | Own result, p50 |
| --- | --- | --- | --- | --- | --- |
| Steady | 307,000 | 22 | 0 | 432 | 20 |
| Market storm | 309,000 | 45 | 4,287 | 1,245 | 24 |
| Slow readers | 307,000 | 1,190 | 9,902 | 2,277 | 31 |
| Reconnects | 306,000 | 638 | 7,796 | never | 45 |
| The primary's power cut | 242,000 | 22% | 7,018 | never | 231 |

Commits resumed after 175 ms, but **the world did not recover in the 23 s that were left**: no second had a p99 under 2,000. The new primary's writer was up to nine tenths busy on its slower machine.
After ten seconds, edges also began to leave the one standby for the primary.

### The peak on 1,000 machines

Commit b6621c74 played all of `peak.toml` with an MTU of 1,500, on three voters of 8 cores, 40 edges of 4, a coordinator, and 956 workers of one core. No machine was chosen or lost.
The primary lost its power among the slow readers. Its peers then got resets, which are quicker to notice than silence.

| | Steady | Market storm | Slow readers | Reconnects |
| --- | --- | --- | --- | --- |
| p99 | 53.5 | 50.2 | 52.5 | 55.6 |
| Own result, p50 | 19.2 | 19.7 | 20.9 | 25.6 |

- The audit of 6,200,349 transactions was clean. No call was refused, and no healthy client dropped.
- Commits resumed after 219 ms. The p99 of the seconds around the cut was 45, 354 and 45. The last cache was live after 7.8 s, probably a slow reader's.
- **The clocks' error is bounded only by 27 for the middle worker, and 48 for the worst.** So the run cannot say on which side of 50 the p99 lay. Own results need one clock, and their p99 was 43 to 50.
- The voters' machines used 2.5 to 3.2 cores, the edges' 1.2 to 2.1, and the workers' up to 0.4.

### Smaller worlds

These are single runs of c69e15f0, side by side on machines of 4 cores, with an MTU of 60,000. The peak's phases had 10 s each, and the other runs 20 s. All audits were clean, and the clocks' error was under 4.

| Workload | Server cores | Refused | p99 by phase | Own result, p50 |
| --- | --- | --- | --- | --- |
| `peak.toml` | 96 | none | 41.2, 42.5, 47.1, 50.9 | 14.3 to 14.9 |
| `peak.toml` | 48 | none | 70.1, 71.2, 65.3, 73.2 | 15.0 to 16.3 |
| `steady.toml`, 2,600 players | 88 | none | 22.8 | 8.6 |
| `action.toml`, 20,000 players | 88 | 3.2% | never; 125 to 471 in the 14 seconds that had one | 82 |

afed090d played the peak on the same machines, but the budget ended before it had written its reports. **So there is no comparison**, and older figures with an MTU of 1,500 are not one.

## 7. What gives way now?

Since those runs, edges ration their frames, moves share one budget, and cell tables have halved the committed thread's work. None of that was tried with 59 edges and 300,000 commits a second,
which one machine cannot play. Does `capacity.toml` hold with default files, and if not, which part is late first: the writer, the feed tree, or the edges' networks?

Commit 418f8129 played once, on three voters and 59 edges of 8 cores, with 118 workers of 4. No machine was chosen, and the MTU was 60,000. **The machines were given back before the audit had ended, by mistake, so there is no
audit and no p99.** These figures are from the nodes' metrics and the coordinator's progress lines.

| What | Found |
| --- | --- |
| Commits a second | 262,000 to 302,000 in each five seconds. The world did not collapse |
| Refused | About 1.6% of all calls, nearly all between the 8th and the 16th second |
| The writer | 86 to 100% busy, at 3.0 µs a commit. Calls waited for it 5 to 190 ms on average, by the second |
| Moves | At most 820 a second, where the earlier runs had 1,000 to 1,800 on average |
| The tree | Each standby sent 80 to 120 MB/s and the primary about 21. No edge hung on the primary |
| Taken by the hosts | 1.1 cores of the middle edge, and 3 to 4.6 of the five worst |
| Mean time from a call's arrival to its frame | 47 to 55 ms on the best edges, about 90 on the middle one, and up to 270 |

Two parts were late first. The writer had no room. And 18 edges had cut their ration of frames to 80,000 a second or less and kept it there, so they held frames for 55 to 95 ms, while edges like them sent 130,000 with a hold of 17.
Three of those had lost hardly any time to their hosts. The feed tree was not the limit, so it was not redesigned, though an edge below a starved one waited up to 1.4 s.

## 8. Does 0.4.0 hold five times the peak?

The last run had no audit and no p99, and the ration and the holds have been mended since. What do `capacity.toml` and `capacity-troubles.toml` give with default files, on machines as they come?

**It does not.** Commit 408b4770 played each once, on three voters and 59 edges of 8 cores, with 118 workers of 4, TLS and an MTU of 60,000. No machine was chosen. The programs also had an accessor for the simulator and a change to the archive, which no node uses.

| | `capacity.toml` | `capacity-troubles.toml` |
| --- | --- | --- |
| Commits a second | 265,000 | 245,000 to 311,000 by phase |
| Calls refused | 14% | 11% in all, and 0.04% in the market storm |
| Healthy clients dropped | 9,686 | 44,285 |
| Changes nearby: median; p99, in ms | 158; 1,122 | 113 to 190; 1,606 or more |
| Machines of 180 from which the host withheld over 0.9 cores | 69 | 114 |
| The clocks' error: middle; worst, in ms | 4; 32 | 4; 36 |

Own results have no p99 in most phases, since a refused call counts as never done.

**The writer was the limit.** It was 90% busy at 3.4 µs a commit in the first run, and a call waited 80 ms for it. 0.2.0's writer was 38% busy at this size, but on the quickest of 62 machines and with quiet hosts, so the two cannot be compared.
In the second run one primary made 307,000 commits a second with hardly a refusal, and 141,000 half a minute later.

An edge was frozen after 87 s, and the primary lost its power 10 s later. Refusals rose for about five seconds, and the world then made 293,000 commits a second again, which 0.2.0 did not manage. But no second of that run had a p99 under 600 ms.

**The first audit was clean. The second reported one violation, which we take to come from the set-up.** Only the frozen edge had been named in `--lose`, so the coordinator waited in vain for the dead primary to agree with the others.
It then printed its last look, in which the 60 live nodes had one offset and three checksums. A checksum also covers records that take no offset, and 200,000 clients were still connected.
After the run, all 60 had the same offset and checksum in three looks. The checks of 29,058,455 transactions against the clients found nothing, but the replay's checksum was not compared with the nodes'.
