# One well-chosen source, or two at once

## The problem

Edges took any standby, however far, and left it after 75 ms of silence. So a far voter, a standby that pauses, and a long
link that loses packets each broke the 50 ms. Under CUBIC a long, lossy link could not carry the feed at all.

## What was measured

Commit 0426330 has both designs: with `Tuning::takes_second_copy` off, an edge is fed by the nearest standby alone.

All runs were Emberfall on one machine, with its links in network namespaces and its disks in memory. Other work kept the
machine's 32 cores at a load of 30 to 140, so the runs had real-time priority; without it the noise hid everything. The one-source
runs and those without BBR used release builds of that commit, and most others debug builds of later ones. No separate
machines could be had, so **nothing here is at peak load**. Each figure is one run's p99 in ms, for the worst class.

| Condition | One source | Two sources | With no such condition |
| --- | --- | --- | --- |
| A standby pauses for 0.5 s in every 3; 2,000 players | 38; p99.9 77 | 4.3, 4.7; p99.9 10, 18 | 2.4; p99.9 6.5 |
| One voter 60 ms away, with the primary first near, then far | there is no second | 4.0, 4.3 | 2.4 |
| Edges 80 ms away, 2.3 MB/s, no loss | | 86 | 4.7 |
| The same with 0.02% loss | 155 | 98, 90, 97, 90, 91 | 4.7 |
| The same with 0.1% loss | | 145, 142, 144, 151, 140 | 4.7 |

| Two sources at 80 ms and 0.02% | p99 |
| --- | --- |
| The system's CUBIC | 6,095, and growing |
| The system's BBR | 142 |
| BBR set on the socket and restarted every 5 s, on either system | 90 to 98 |

The harness agrees, in simulated time: the longest call during pauses was 78 ms against 4, and p99 on the lossy link 147 against 83.

Two sources won, and the switch is gone. So are the rules that compared standbys before a move and told overdue from lost: every
move now takes the second place first, and then swaps. The rule of 75 ms stays, for edges that have no second copy.

## What it costs

At 60,000 calls a second and 30 edges, a standby sends 99 MB/s instead of 51, and 19,000 messages instead of 11,000. Whether real
standbys bear that at peak is not known. If their links do not, the second copies stop.

A surge through 40 Mbit/s for each standby, with 4,000 players on 8 edges, shows how well they stop. Each figure is the commits made,
against one source in the run before:

| Rule | Share |
| --- | --- |
| A copy stops when every message on its link has been late for 100 ms | 86%, 96%, 76% |
| More late than on time is enough, and edges [bear with queues](feed-collapse.md) | 83%, 92%, 95% |
| All copies also stay off while a queue stands on most of a source's main links (kept) | 95%, 97%, 99% |

## Calls by both ways

Request IDs would make a repeat harmless, but the writer would pay for every call twice. Instead an edge numbers its bundles, and the
primary's replica drops the later copy. A copy counts only if it is the very next number. Otherwise a second way that began a moment
ago could overtake the main one, and make a bundle that it never carried look like a repeat.

## What did not work

- **0.1% loss misses its 130 ms above the plain run by 5 to 16.** One lost packet holds TCP up for a round trip, so each link is held
  about a seventh of the time, and both together too often. The sockets showed no limit from either window.
- Sending to a far edge only 32 times in a round trip, for fewer packets to lose, gave 131 to 152 ms and cost 3 ms at the median. It
  was not kept. [Datagrams](long-links.md) came later, as did sending the second copy only when it is needed.
- A second copy was taken for a standing queue while TCP gathered speed at the start of a run. The rule now allows eight round trips.
- Edges first balanced by the counts in their beacons. On a narrow link those are seconds old, and 48 MB took 77 MB to deliver.
  The counts now come with the voters' offers, which wait behind nothing.

## A node that is cut off

A node waited 3 s for a primary before it sent its clients away, since an election must not do that. It now also stops after
1.1 s without word of two voters that hear each other. An election has such word, and a zone that is cut off with the primary has not.
In simulated time a cut of 0.8 s moves nobody, and one of 1.15 s moves that zone alone. Real clients' time to be live elsewhere was not measured.
