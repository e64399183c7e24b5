# A ration of frames

## The problem

On separate machines the peak's steady phase had a p99 of 68, 124 and 211 ms, while no thread was over 35% busy. Those networks pass about 100,000 to 150,000 packets a second for a machine.
A node began with a hold of 5 ms, which is about 200,000 frames a second for 3,300 players. It [learnt from the queue](full-networks.md) that this was too many, and halved its hold again within 8 s.
A call crosses an edge's queue four times: in, up to the primary, down with the feed, and out. No sender can put it first there, so the queue must stay empty.

The last tenth of a network's packets is worth little. At the peak, a hold of 20 ms takes 104,000 frames a second for such an edge, 10 ms take 154,000, and 5 ms take 207,000.

## Options

The model is that of the pacer's tests: 500 clients of one thread, who get 38,500 frames a second unheld, for a minute.

| Option | Result |
| --- | --- |
| Steps of the hold that halve in 8 s (5655e407) | Replaced. With room for 20,000, the first queue passed 100 ms |
| A rate, cut to what the queue's growth shows, with no gentle start | The first queue was 404 ms with room for 20,000, and 1,040 with room for 14,000. So the start matters more than the rule |
| The same, starting at a hold of 22 ms and rising with the square of the hold (kept) | No queue with room for 20,000, and 12 ms with room for 14,000 |
| Remember every cut | A stall of 300 ms in every 7 s held frames at the longest for good, even with room for 30,000 |
| Judge the cut by how fast the queue then drains (kept) | Those stalls changed nothing |
| Cut again whenever the delay passes its least by 3 ms | A route that grew 12 ms longer drove the hold to 35 ms by noise alone. A further cut now needs a new peak |
| Stop at the longest hold | With room for 8,000, the queue took seconds for good. Frames now wait up to three times as long while a queue that long still grows, and the queue stays under 60 ms after the start |
| Remember a queue that logins caused | In a run of the real programs, their handshakes set a limit of 21,000 frames a second for a thread that then needed 60,000. A queue is no longer remembered while the number of clients changes fast, nor on loopback |
| One ration for the node, shared by its threads | Not built. They all see the same queue, and each has enough reports |

## Stalls

The local link has 6,000 players on two edges, 100,000 packets a second for each node, and stalls of 20 ms in 1% of the time. Runs last 20 s.

The ration alone was no better there than the old rule: 88 and 92 ms against 74 and 90. We had expected the smooth rate to help. A trace showed that it kept filling the queue during a stall, and that
the queue then took 100 ms to drain. The old fixed hold left a gap after each stall by accident, since a silent feed begins no frames.

A thread hears from a client every few tenths of a millisecond. So 3 ms of silence tell of a stall long before any round trip can, and held frames now pause until a client is heard.
The pause does not count toward the longest hold, or all would leave in one burst.

| p99 on the local link, in ms | 5655e407 | The ration alone | With the pause |
| --- | --- | --- | --- |
| 100,000 packets a second, no stalls | 67, 168, 115 | 49 | 50 |
| The same with stalls | 74, 90, 90 | 88, 92 | 62, 67 |
| 130,000 with stalls | 54, 63 | 61 | 48 |

## What it costs

The ration landed as da5c7857. On a wide network, a node whose players all come at once holds frames for 22 ms at first, and in the model for 12 after a minute, where it would have held them for 5 to 11.

On loopback, 9,000 players had a p99 of 32, 28 and 31 ms against 5655e407's 30, 31 and 30, in turn on a busy machine. The full peak on one machine was not compared.
With 1,000 players at 20 ms and 2% loss it was 39, 37, 37 and 37 against 36, 34, 37 and 35. One of the first two seconds often took 50 to 60 ms, but it did so with the ration lifted too, and the build had other changes.

Copies that leave alone get only the room that frames leave. The feed's second copies and direct calls do not follow the ration: all links between nodes took only 3,000 of an edge's 80,000 packets a second on the local link.

## The question for separate machines

Their limit is a process that carries the packets on the machine's own cores, and not a fixed rate. Its stalls come of load and of the host. Does the ration hold 50 ms there on 96 cores, in turn with 5655e407,
and what does it do with half as many edges? One machine cannot show how such a network stalls.

## What they answered

Little, since their hosts were busy: in the first run they took up to a core and a half from single machines, two voters among them. The last three pairs ran on the quieter 32 of those machines.
All had 40,000 players, TLS, an MTU of 60,000, default files but for `connections_per_address_max`, and clean audits. The peak's phases lasted 10 s, and steady play 20 s. The new build also had that evening's other changes.

| Server cores; workload | | Worst phase's p99 | First second | Own results' p99 | Clocks' error | Clients dropped | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 95, with 20 edges; peak | Ration | 198 | 115 | 196 | 9 | 0 | 18,338 |
| | 5655e407 | 1,049 | 93 | 1,049 | 5 | 1 | 0 |
| 68, with 14 edges; steady | Ration | 89 | 89 | 64 | 4 | 0 | 2,784 |
| | 5655e407 | 1,090 | 2,490 | 1,090 | 5 | 357 | 346 |
| 68; peak | Ration | 532 | 426 | 510 | 11 | 0 | 12,853 |
| | 5655e407 | 200 | 159 | 193 | 5 | 0 | 647 |
| 68; steady | Ration | 172 | 85 | 136 | 6 | 0 | 6,339 |
| | 5655e407 | 177 | 143 | 167 | 3 | 0 | 0 |

**No run held 50 ms.** The old rule collapsed in two runs of four and the ration in none, but the ration lost one pair. In its quietest run, nine of fourteen machines of bots had 49 to 53 ms.

The runs showed three faults of the new build. They were mended afterwards, and the mends have been tried only in the model and on the local link.

- It moved thousands of players. That build counted a remembered limit toward a node's fullness, and on busy hosts the limits differ by chance. That is removed. We did not prove it to be the only cause.
- Frames waited 42 ms on average in the worst run, which is past the longest hold. That now takes a queue of three such holds that still grows after a cut.
- A limit was remembered from one estimate. It is now the higher of the last two, since a busy host makes a network seem narrower and never wider.

## The second question for separate machines

The ration holds frames for about 20 ms on an edge with 2,000 players, and an own result there takes over 15. That leaves nothing of 50 ms. Which hold gives the least p99 on such a network, and do the threads' rests,
the size of a burst and the pause for silence help or harm there? One machine cannot show how the delay of these networks grows with their load. So one cluster of 94 server cores plays steadily while those settings take turns every four seconds.
The rule that comes of it then plays the peak in turn with 0.3.0, on few large edges and on many small ones, and once with an MTU of 1,500.

## What they answered the second time

The hosts were busier still. In every run, about 7 to 15 of 42 machines lost between 0.9 and 3 cores. We started 22 more and dropped the 16 that lost most in a test of ten seconds, but within minutes others lost as much.
One such machine makes its players' calls late for all who watch them, so the p99 of a whole run said nothing of the settings. Each edge's own holds and round trips did.

That was on the chosen machines, with 2,200 players on an edge of 4 cores. A delay is a round trip less that client's least. These are typical of the ten or so edges whose two machines were healthy.

| Frames a second | Hold: median; 97th percentile (ms) | Delay: median; 90th percentile (ms) | The delay's 90th percentile on three unhealthy edges |
| --- | --- | --- | --- |
| About 57,000 | 27; 33 | 2; 6 | 201, 70, 62 |
| 70,000 | 20; 24 | 2; 5 | 133, 38, 42 |
| 90,000 | 13; 17 | 2; 6 | 256, 86, 61 |
| 105,000 | 9; 13 | 3; 7 | 187, 75, 350 |
| A fixed hold of 11 ms, which is about 89,000 | 12; 14 | 3; 8 | 94, 12, 27 |

- **The first ration was too low.** It cost healthy edges 7 to 11 ms, and spared them no queue.
- **A busy host's delay hardly depends on the rate,** but the node took it for a full network. Edges that lost nothing themselves fell to 30,000 frames a second within seconds, and one held frames for 98 ms until the run ended.
- The three links between nodes took 4.3 to 4.7 ms at every rate, with an idle round trip of 3. So the feed and calls met no queue of frames, and we built no priority for them.
- A burst of 1 ms, not 4, lost a quarter of the ration, since threads wake late. The pause for silence and the rests showed nothing either way.

## A delay that no cut prevents

The tests' model showed the same once its delay wandered by itself. These are mean holds over a minute on a wide network, in ms, where an undisturbed one has 12.

| The delay wanders up to; in steps of | 30 ms; 0.2 s | 30 ms; 1 s | 60 ms; 0.2 s | 60 ms; 1 s |
| --- | --- | --- | --- | --- |
| With only the quicker rise below | 34 | 31 | 34 | 34 |
| No cut for a queue under half of the hold | 31 | 28 | 34 | 33 |
| A remembered limit falls by 12% at most | 34 | 31 | 34 | 34 |
| A delay that comes below the rate that passed in the last jam is undone, and then tolerated (kept) | 14 | 21 | 18 | 30 |

The middle two also failed tests of networks that are really narrow. The kept rule changed none of those, since a real queue never begins below what the network passes.
Judging it by the estimate from the queue's draining, and not from its growth, did fail one: that estimate is a fifth too high.

The ration also starts at 90,000, and rises by 4% a second at a hold of 22 ms, with the cube of the hold. Near a known limit it begins six times slower, and halves that each time it meets the same limit again.
In the model, 15 s after a bad spell the hold is 17 ms where it was 39, and a wide network's mean hold is 12 where it was 17.
It has a cost on a network that is truly full. There the p99 of the hold plus three crossings of the queue rose from 42 to 49 ms with room for 15,000, and from 22 to 35 with room for 20,000, which the old rule did not reach in a minute.

## In turn with 0.3.0

These ran on machines as they came, with phases of 10 s, TLS and clean audits. The new build then tolerated a wandering delay of up to 80 ms, and now 35.

| Edges; MTU | | p99 by phase | The middle machine of bots | First second | Own results' p99 | Clocks' error | Dropped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 19 of 4 cores; 60,000 | New | 166, 140, 147, 197 | 68, 81, 109, 63 | 160 | 193 | 6 | 0 |
| | 0.3.0 | 81, 89, 91, 114 | 55, 64, 76, 102 | 297 | 92 | 4 | 0 |
| | 0.3.0, with one thread of bots on each machine | 297, 161, 225, 303 | 118, 99, 99, 124 | 208 | 303 | 6 | 0 |
| 19 of 4 cores; 1,500, on other machines | New, with one thread of bots | 191, 221, 203, 136 | 95, 106, 94, 64 | 185 | 217 | 8 | 67 |
| 9 of 8 cores; 60,000 | New | 2,703, and then a collapse | | 1,130 | | 9 | 84,258 |

**No run held 50 ms, and no gain over 0.3.0 is shown.** The second run of the new build in that turn did not start: one edge refused connections, and its log was not kept. It may have met the voters of the run before, which were being stopped.

The large edges each lost 0.9 to 3.8 cores to their hosts, and had 4,400 players behind one machine's ration of packets. Their players were disconnected for silence, and came back faster than the edges recovered. 0.3.0 was not run on them.
So many small edges are the safer choice on such networks.

The new rules were not compared on the local link that rations packets. The one attempt ran on an overloaded machine, where the bots themselves were 30 ms late and more.
