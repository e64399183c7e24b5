# Datagrams between nodes, and second copies on demand

## The problem

With edges 80 ms away and 0.1% loss, p99 was 140 to 151 ms, against 5 without the link. One lost packet holds TCP up for a round
trip, and [two sources](two-sources.md) were held up together too often. Those two copies also doubled a standby's bytes.

## Carrying the feed

| Option | Result |
| --- | --- |
| TCP from two sources at all times (b8a9e49) | p99 145 |
| TCP, with the second copy on demand (93452f7) | 146; 142 later, with UDP blocked |
| Every byte by TCP and by datagram too | Only reasoned about. It doubles the bytes again, and TCP must still carry the whole feed. |
| The clients' path, which repeats each frame | Only reasoned about. Its window is 32 KiB, and copies double a stream that is not thin. |
| Datagrams with parity, and TCP for all trouble (55a2d2b, kept) | 91 to 99, for under a quarter more bytes |

It lies under the messages, as a stream of bytes, so replication, the feed and the calls did not change. Parity is taken over
positions in the stream and not over packets, so it needs no list of lengths. It is only used where the round trip is 10 ms or more:
on a shorter link TCP mends a loss soon, and costs the kernel less.

No rule could be deleted. BBR and its restart are still what carries a long link when UDP is blocked, and the second source still hides a
paused standby. But a lost packet no longer needs it.

What went wrong on the way:

- Datagrams came back to a full link while TCP still had a queue there, and the longest delay grew to 1.05 s in the simulated link.
  They now start only with a probe that meets no queue.
- A review found two stalls. Receipts went only to a proved address, so one direction failed when the other's probes were too large. And a
  stream that opened behind a backlog on TCP waited for a receipt that nothing asked for.
- Four of the first six tests passed while no datagram carried anything, since TCP took it all.

## Second copies

| Option | A standby's MB/s at 30 edges, simulated | Longest call in a pause |
| --- | --- | --- |
| Always | 100 | 4 ms |
| When word of an entry is overdue | 1.24 times one copy in a test of 32 edges, since edges with few calls report late | under 12 |
| When a report shows that the main source is late, or silence lasts longer (kept) | 51 | under 12; 12.3 when 4 ms counted as late |

The price is about 1 ms of p99 in the simulation, where the quicker of two copies had hidden some of the feed's pace.

On separate machines a hop varies by more than the 3 ms that count as late. With a copy kept on for 100 round trips, standbys sent 33 to 54
MB/s where one copy is about 30. Only the part of a round trip above 3 ms now counts for that. This was not measured there again.

A surge through 20 Mbit/s for each standby, with 4,000 players on 8 edges, made 68,889, 68,401 and 68,220 commits in 10 s. With second copies
compiled out it made 90,775, 72,251 and 72,051. That is 76%, 95% and 95%. In the first of those runs one edge was all but idle, so
that pair may not have had the same feed to carry.

## A far voter

The near standby then fed all 27 edges, and p99 was 8.5 ms above the plain run. Sending edges down the tree would add two hops. So the primary
now takes half of them when there are over 16. In one run each, the median machine's p99 went from 6.1 ms above the plain run to 3.4. The
p99 of all stayed 8.9 above, with a first second of 261 ms whose cause was not found, and with [false gaps](slow-disks.md) between syncs.

## A lost zone

The primary and a third of the edges were cut off. On one machine there were 6,000 players on 6 edges, and on separate ones 40,000 on 27.

| The zone is cut off from | Where | Caches live, s | Resumed | The others' p99, ms |
| --- | --- | --- | --- | --- |
| its peers | one machine | 1.5 | all | 39 |
| its players too | separate machines, at first | 5.8, 5.1 | 97% | 146, 83 |
| | one machine, with patience by the round trip, and 9,000 players | 5.6 | 99.9% | 109 |
| | one machine, passing over dead machines too | 2.8 | all | 33 |
| | separate machines, with both | 4.1, 3.6 | 98% | 86, 52 |

A client added six times its handshake to its patience, and in a mass login that handshake took most of a second. It now goes by the
shortest round trip that it sees. And each further dead address cost it 1.5 s, which is now about 0.1 s in the Rust client.

On separate machines all players are now connected again after about 1.7 s. Their resumes then take about 2 s more, since each edge replays
730 of them on one thread. A profile of a resume showed no single large cost. So 2 s is missed when the players are cut off too.

## The table

p99 in ms. On one machine: `workloads/busy-feed.toml`, 400 players on 4 edges, release builds, 16 cores of a machine that other work kept busy,
and disks in memory, slowed by `scripts/links/slow-disk.c`. The runs had new seeds and clean audits, and were made over an hour of changes. On separate
machines: 40,000 players on 27 edges, one run of each in two rounds. Their traffic goes through tunnels on their own cores.

| Condition | One machine | Separate machines | Required above the plain run |
| --- | --- | --- | --- |
| None | 13.9, 10.9, 13.0, 11.7, 11.5, 10.4 | 34.0, 34.6 | |
| 3,000 operations a second, or 330 syncs | 25.0, 26.1, 16.0 | 36.1, 36.6 | 8 |
| Every sync takes 5 ms | 21.6, 26.5, 20.2 | 44.3 | 12 |
| One voter is 60 ms away | 9.9, 12.1, 11.9 | 42.5, 43.5 | 5 |
| A standby pauses | 13.0, 14.7, 13.1, 12.6, 9.6 | 37.9 | 5 |
| 80 ms and 0.02% | CUBIC 90.1, 93.2; BBR 88.6, 91.6 | | 95 |
| 80 ms and 0.1% | CUBIC 95.7, 99.3; BBR 90.6 | 117.8 | 130 |

The plain runs on separate machines had false gaps between syncs, which flatters the row of rationed disks.
