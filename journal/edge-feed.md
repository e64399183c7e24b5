# Feeding edges: from the primary, or through a tree

## The problem

A test machine manages about 36,000 small writes a second, or 210 MB/s of large ones. Every edge needs every durable
entry, and has calls to pass back. The primary's share of that has to stay flat from 10 edges to 250.

## What was counted

Both feeds were built, and run in the crate's seeded harness (`feed_costs` in `tests/all/measurements.rs`): one second
of 60,000 calls spread over the edges, records of 55 bytes, 1 ms syncs, 0.15 ms hops. Messages and bytes are exact counts
from the real code. The round trip, from a call entering an edge to its record coming back, is simulated time, on a
network that never saturates. That flatters the rows with large counts.

Commit `b760e52` has the direct feed, and all figures in this table.

| Feed | Edges | Primary: messages out | in | MB out | Round trip p50, p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| Direct, to each edge every 1.5 ms | 10 | 10,296 | 11,846 | 40 | 3.6, 5.1 |
| | 30 | 23,633 | 30,046 | 107 | 3.5, 5.1 |
| | 100 | 70,191 | 54,277 | 342 | 3.3, 5.0 |
| | 250 | 170,047 | 60,354 | 845 | 3.1, 4.7 |
| Direct, 4,000 messages a second in all | 10 | 7,502 | 11,831 | 40 | 4.1, 6.0 |
| | 30 | 7,654 | 30,024 | 107 | 6.6, 10.7 |
| | 100 | 7,685 | 54,475 | 332 | 15.1, 27.6 |
| | 250 | 7,554 | 60,357 | 837 | 33.6, 64.2 |
| Tree, fanout 6 | 10 | 3,670 | 7,870 | 6.7 | 3.8, 6.0 |
| | 30 | 3,598 | 8,392 | 6.7 | 4.4, 6.3 |
| | 100 | 3,537 | 8,783 | 6.7 | 4.6, 6.7 |
| | 250 | 3,548 | 9,106 | 6.7 | 4.8, 6.8 |

Coalescing alone rescues only the first column, and pays in latency. It does nothing for the bytes, which pass a machine's
limit at about 60 edges, or for the calls coming in: at 250 edges nearly every call is a packet of its own. So calls go up
the tree too. The tree costs up to 2 ms at p99, and a lost relay stalls its branch for about 250 ms. We kept the tree.

| Fanout, 250 edges | Depth | Busiest standby: messages in | MB out | Round trip p50, p99 |
| --- | --- | --- | --- | --- |
| 3 | 5 | 4,828 | 10 | 4.9, 7.0 |
| 6 | 3 | 7,762 | 20 | 4.8, 6.8 |
| 12 | 2 | 13,477 | 40 | 5.1, 7.4 |
| unlimited (standbys only) | 1 | 31,382 | 411 | 18.2, 34.2 |

Six is the shallowest of these whose standbys would stay at half a machine's bandwidth at five times this load.
On real machines each level cost far more than here, so voters now feed 32 edges and only relays keep 6: see
[the peak on separate machines](peak-on-many-machines.md).

## How the tree is arranged

A layout computed by the primary was only reasoned about. It would have to be rebuilt at each failover, just when the
edges should be left alone. Instead every source feeds whoever asks and sheds its surplus downward. Over 60 losses of a
relay or a voter, 250 edges went from 3 levels to 4, and at times 5. At first nothing pulled edges back up.

Then a run on separate machines had 21 of 59 edges below relays, though the standbys could feed 64. Edges crowd onto one standby at a start or a hand-over, and it sent the surplus down for good.
So an edge below a relay now asks the voters for room, and moves up by way of its second place. It asks half as often each time it is sent down. Otherwise a late standby, which has room because
its edges leave, would keep drawing them back.

## What went wrong

- Edges took the first voter that answered. After a start or a failover that is the primary, so branches grew under it,
  moved to a standby whole, and pushed others down: 120 edges were 4 levels deep. The primary now has to offer twice, and
  an edge that got its checkpoint from the primary looks again before it follows.
- An edge that was served from disk got one read per round. The simulator, with a slow pace, found edges that took over
  20 s for 700 entries. Catching up is now outside the pace.

## Sharing the edges, and leaving a stalled source

With 55 edges on separate machines, a caller's own p50 was 9.0 ms in one run and 12.9 in the next. The standbys' packet
counts told why: 145,000 a second on one, and 41,000 on the other. An edge took the first standby that answered and stayed
for good, so after any failover all of them hung on one, and each waited twice as long for its turn in the feed.

| Rule | Result |
| --- | --- |
| Each edge prefers a standby by a hash of their names | Only reasoned about. It needs no messages, but a dozen relays can split 9 to 3, and the surplus then sits a level deeper |
| Each edge asks at random times, and moves if the other has two fewer | 24 edges go from 24 and 0 to 12 and 12, and then stay. But 250 edges ended 3 levels deep instead of 2 |
| The same, only to a standby with room (kept) | As even, and 2 levels again |

The same runs showed links that went silent for 0.1 to 1 s, on some machines again and again. An edge bore 250 ms of that,
the time after which a primary is given up. But an election is costly and a change of source is not, so an edge now leaves
after one and a half heartbeats. Two things had made the beacon itself too loose for that: it waited for the feed's pace, and
for whatever woke the node next. And a standby that has lost the primary must say so at once: left to the next beacon, the
test's worst case was 103 ms.

A faster beacon under load would bring the 75 ms to about 30. It was not built: shared hosts pause a machine for that long
often enough that edges would keep moving.
