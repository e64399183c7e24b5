# A quicker committed thread

**Problem.** `action.toml` kept each node's committed thread 93 to 97% busy, and its slowest calls waited 35 to 137 ms there. That is over 6 µs for each of 150,000 commits a second.

**Floor.** A commit needs its replay, estimated at 0.35 µs, and then one look-up and one encoding. With its share of the ticks that is about 1 µs. By estimate, a node also moves
9,000 views a second, each by 18 cells. If a move's waits for memory all overlapped, it would take about 5 µs. So the floor is near 20% of a core.

An earlier profile had put replay at 60% of the thread, but that was with few viewers. With a third of the players on each node, no function had over 7%, and moves came to about as much as replay.

| Change | What it saves |
| --- | --- |
| A commit whose keys name their topics makes one look-up for each row, and all are asked for before the history is written (`keyed.rs`) | Asking whether a change concerned anyone was the same look-up as routing it, and each commit then built a router |
| A window of cells slides (`sliding.rs`) | Binding three queries, sorting and fetching all the viewer's topics twice, and 36 changes to its loads that cancelled out |
| A move looks each cell up once | It did so three times, and twice chose an index for it |
| A cell that keeps changing is encoded ahead ever more rarely | Both its inserts and its deletes were written at every read, and were stale before the next |
| A release of 32 KiB takes no further batch | The first commit of a backlog waited for the last |

They were timed together, and not each by itself. These are runs of 8 s on 32 cores with the bots, in turn.

| `action.toml` | 0f161096 | ef72682c |
| --- | --- | --- |
| The busiest committed thread | 97%, 94% | 62%, 61% |
| p99, ms | 154, 66 | 27, 33 |
| A third pair, in which the machine waited 114 and 36 s for its host | half the calls did not commit | 65%, 434 ms |

In those runs a release also ended inside a batch. That was taken out: the simulator, which gives a slow thread one turn for each batch, then fell 2 s behind in a surge.

On a busy machine, the views' own benchmark varied by two times between runs, and showed no difference. The time for each commit on an edge with 1,000 clients was not measured again.

**Not built.** A pipeline, or a division by topics: a move reads the world as of its own commit, so a second thread would need a copy or the history, and session threads are now the busier ones.
A table of bindings by cell would serve any arithmetic, but would mostly miss on a large map. The largest waits that are left in a move are the three dependent lines of each cell's
index look-up, which could be fetched for all cells together.
