# Spacing each client's frames by its own queue

**The problem.** With twice the peak's players on separate machines, 5,099 healthy clients were dropped because "the node did not answer in time". A minority of players on a slow machine also fell seconds behind.

## Which timeout fires

An SDK gives its node up after 1.5 s in which no whole frame has come by datagram, and no byte by the WebSocket. A datagram that arrives behind a gap does not count.
`scripts/links/play.py --far some-players --packets-per-second 18000 --players 6000` puts a quarter of the bots behind one narrow link, and shows the drops on one machine. The link's counters gave this order of events:

1. The link's queue grows. No node answers that, because its ration and its longest hold both go by most of its clients.
2. Once a round trip takes 200 ms, both ends ask for their acknowledgements, every 24 ms, since their estimates of the round trip are still those of the empty link. A late call so costs about 20 packets.
3. The queue overflows. Each lost frame is reported every 25 ms, and each report has it sent twice more.
4. After about 0.6 s the paths give datagrams up. On TCP a frame takes two packets, and a lost one holds up all others for a timeout that has grown with the queue.
5. Clients suspect their nodes, and then give them up. Their handshakes fill the link, which stays full for seconds after the load has gone.

So the queue must stay under about 200 ms, and must not overflow.

A node that stands still has a second way to lose its clients, under the same words. [Its page](bugs/a-late-node-is-called-lost.md) has that, and [another](bugs/a-starved-thread-falls-silent.md) has a thread that is short of CPU time.

## The model

`crates/transport/tests/shared_links` joins 100 real paths by one queue, with a small TCP for those that fall back. Unspaced, a player takes 45 packets and 1,700 bytes a second. The link narrows by a factor of e in 2 s, or at once, and stays narrow for 15 s.
The node's ration is left out, as it does not help a minority. Each cell has how many of the 100 heard nothing for 1.5 s, in one run. The rows add up, though each also has smaller changes to copies and repairs, and the clients are those of 0.4.0 until the last.

| Packets a second for each player; the longest queue | 18; 1 s | 18; 200 ms | 12; 1 s | 12; 200 ms | 8; 1 s | At once to 25; 1 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 90 | 65 | 97 | 77 | 99 | 70 |
| A gap of twice the queue, and more patience for a thin stream | 43 | 76 | 99 | 99 | 100 | 49 |
| One sample counts if it stands out from the link's jitter, and is checked at once. The node's questions grow rarer and shorter | 0 | 0 | 100 | 100 | 100 | 39 |
| A jammed client's probes are not answered | 0 | 0 | 0 | 75 | 99 | 32 |
| A thin stream carries copies once the queue is over 150 ms, and TCP's estimate spaces those who fell back | 0 | 0 | 0 | 0 | 25 | 7 |
| The clients' questions and reports grow rarer | 0 | 0 | 0 | 0 | 0 | 0 |

**Our first guess was that spacing alone would do.** It hardly helped, because it began too late. Once the queue was long, the node sent 4 packets a second to each player, and each player sent 10 to 17. Those the node cannot stop.

| Also tried | Result |
| --- | --- |
| The node keeps its acknowledgements for 100 ms, to ride with a result | It brings each client nearer to the 200 ms at which it begins to ask. Removed before it was timed alone |
| Copies in every spaced frame | The best where packets are limited. Where bytes are, a surge that had dropped nobody dropped 86 to 93. So only a stream of under 2,000 bytes a second gets them |
| Four times the queue, and a slower fall | It saved all at 12 packets, before the copies did. But a link with 60 ms of jitter had a p99 of 186 ms in place of 149 |
| Any loss past a tenth spaces frames | A player's own loss of 20% then had a p99 of 200 ms in place of 66. Loss now counts only beside a queue |
| Patience for every thin stream, and copies by the wanted gap | Five older tests failed: blocked datagrams were noticed later, and copies filled a thin link. Both now go by what really happens |
| Taking players of one address as one link | Not built. It would answer sooner, but behind a proxy or a carrier's NAT one player could then slow many |
| A gap that goes on growing while the queue stands | Not built. A player whose own download fills the link would get the longest gap for nothing |

The hold for the middle client's queue, which [an earlier mend](bugs/a-full-network-stays-full.md) had added, went by the same samples, but later and for everyone. "Space each client's frames by its own queue" removes it.
That commit and "Repeat an unanswered datagram less and less often" are the two changes.

**Stalls alone cost nothing.** With eight rhythms of stalls, from 10 to 150 ms long, on a link with room to spare, the model's p99 grew by about 5% at most. Where the stalls left too little room, it fell from 1,923 ms to 108 and from 3,100 to 351.

## Real programs

These ran in turn with 0.4.0 and its bots, on 16 cores of a machine whose load was 90 to 150. All had clean audits, and new seeds unless a row says otherwise. The overload is `twice-the-players.toml` cut to 27 s.

| Run | 0.4.0 | Now |
| --- | --- | --- |
| 3,000 players become 6,000, and a quarter share 18,000 packets a second, which is 12 each: healthy clients dropped | 430, 363, 685 | 0, 0, 0 |
| Its p99 while they are too many, in s | 21, 21, 21 | 2.1, 2.0, 1.0 |
| The same with the bots of 0.4.0 on both sides, an early form, and the seed that we began with: dropped | 760 | 39 |
| The later form with those bots: dropped | | 0 |
| 6,000 players, of whom a quarter share 45,000 packets a second, for 10 s: dropped | 176, 181, 161 | 0, 0, 0 |
| Its p99, in ms | 4,751, 5,439, 5,374 | 140, 159, 147 |
| 4,500 players on three edges, and each node's link passes 16,000 packets: dropped. One run of an early form, which refused 73,000 calls against 19,000 | 2,480 | 0 |
| 1,000 players make eight times their calls behind 26 Mbit/s: dropped | 98 | **10** |
| The same behind 40 Mbit/s, which had been a known issue | 0, 0 | 0 |
| 1,000 players 20 ms away who lose 5%: p99 in ms | 47, 79 | 49, 69 |

**Without a fault nothing changed.** On a quiet machine of 32 cores, 40,000 players with TLS ran for 8 s, in turn with the commit before these changes. The p99 was 44, 42 and 39 ms before, and 46, 40 and 37 after. The servers took 14.3 to 14.4 cores in all six runs.
The CPUs waited 6.1, 7.7 and 1.1 s for the host in the old runs, and 9.3, 1.3 and 0.7 in the new.

**The 5,099 drops were not repeated on separate machines.** Twice the players dropped nobody there in one run before these changes, on quieter hosts. So we cannot say which of the three causes they had.

**At 5% loss we found no slowdown to mend.** With 2,500 such players on an edge that had one CPU and was stopped for 30 ms of every 50, 0.4.0 dropped 1,117 and this version 37, in one run each. Those runs were not compared with 0.3.0.

**At the plain peak on separate machines,** two runs with spacing dropped 2,427 and 884 clients, where 0.4.0 dropped none. Those runs also had the first form of the new moves, which filled edges to 4,000 players.
After [the mend of the verdict](bugs/a-late-node-is-called-lost.md) and a limit on those moves, one run on other machines dropped nobody. Its phases had a p99 of 74, 119, 90 and 59 ms.

## What a tester found

A model that tested the change found that [blocked datagrams now disconnected a spaced client](bugs/blocked-datagrams-drop-a-spaced-client.md). **All figures above are from before that mend.**
It changes none of the model's runs that dropped nobody into one that does. Those that already failed became worse, and the next section has them as they are now.

It also found that a route which grows longer passes for a queue, until the old least round trip is forgotten after 30 to 60 s. A step from 5 to 40 ms each way gave a p99 of 174 ms, where 0.4.0 had about 100. One to 100 ms gave 525 against 210.
Taking a steady delay for the new least would end it. But a shared queue that spacing holds steady looks the same, and each such step would bring it nearer to 200 ms. [The mend](bugs/a-longer-route-passes-for-a-queue.md) tries that gradually, and takes it back.

## What stands in the way

- **A sudden fall to under half.** The queue passes 200 ms in about a tenth of a second, before any answer can come. In the model, a fall at once to 18 packets still drops 34 to 88 players of 100, and one to 12 drops nearly all.
  A client would have to count a datagram behind a gap as a sign of life. That changes what three SDKs take for a dead WebSocket, and was not tried.
- **Twelve packets are the edge of what works.** The table's cells are of one seed. On three others, a gradual fall to 12 dropped nobody once, and about 70 twice. With the longest gap a player still takes about 9.5 packets.
  Going to a gap of 280 ms at a queue of 110 ms, in place of 165, saved all in four seeds of five. But a longer route with jitter then had a p99 of 350 ms in place of 212, so we left it. A quicker rise saved three seeds of five.
- **More changes than the link carries.** Spacing saves only headers. Past that, the streams go to TCP, whose timeouts drop 78 to 90 of 100. Datagrams would need a window of their own, with the rest kept in the outbox.
- **A queue of only 30 ms that passes 12 packets** drops 72. It overflows before it shows much delay, and each loss brings reports.
- **Players who never had datagrams** are not spaced.

## WebTransport

On separate machines, with the bots on their own, 40,000 players on WebTransport had a p99 of 189 ms in one run, where plain datagrams had 80 to 260 in the phases of the run before it. **So the half second on one machine was mostly the bots'.**
The edges took 2.5 cores in place of 1.7. One profile of 7,000 players on this machine divides the time of the threads that serve clients:

| Work | Share |
| --- | --- |
| The kernel, for sending, as with plain datagrams | 31% |
| Frames, paths and fetching memory ahead, of which QUIC's state is a part | about 33% |
| QUIC's own work to send a packet | about 14% |
| The tunnel threads, which mostly receive and put aside acknowledgements | 22% |

No part was changed. The largest cost on separate machines is the browser's acknowledgement of nearly every frame, which makes 59 packets a second for each player in place of about 39, and which a node cannot prevent.
Not routing those that are put aside would save about 7% by this profile, less the look-up that would take its place.
