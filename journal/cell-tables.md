# Cell tables and the router

**Problem.** With 10,000 viewers of an action game, the committed thread took 3.4 to 4.1 µs a commit, so one node ended near 300,000 commits a second. In a profile of a node,
a third went on moving views, a fifth on routing and encoding, and a fifth on replay. No function had a tenth. The aim was 0.45 of that time for the busiest thread.

The cached encodings of small topics did not help, since any change discarded them and a cell's monsters change 50 times a second.

## The design

A *router* follows committed state, and never reads the world. It finds the topics of keyed commits, encodes them, and keeps each watched cell's rows as ready inserts.
Committed state keeps every decision: who holds which topic, when a table opens or closes, and every limit. It can, since it counts each table's rows and exact bytes,
which takes a look-up only for a change that crosses cells or changes a row's length. So the pipeline runs one way. A batch counts as unread until the session threads have dropped it,
so the old backpressure covers the new stage.

| Other design | Why not |
| --- | --- |
| The router owns windows and moves them itself, as a prototype did | It would find a full cell after committed state had gone on, and had perhaps answered that client. Queries would also change hands at exact offsets. Reasoned, not built |
| Tables of slot numbers, which need no upkeep for an update | That is the store's index, and a router could not read the rows |
| Rows of a fixed stride, removed by a swap | Their order would depend on when the table was opened, and so on what others watch |
| A second buffer of deletes | A key of up to four bytes is already in its entry, and a longer one is cut from its insert |

**Order.** The order of operations must not show which way a move took, since hidden writes can decide that. A table is therefore sorted by key, which a read of the store and a read in slices
can match. Logins take the same order, cell by cell, which also spares them a sort of all their rows. The second reading that slices needed to learn an index's order is gone.
One gap is as it was: after a publish that adds or drops the index of a window, a client's first move is ordered by its old topics if it is live, and by new ones if it was left behind.

**A cell that the commit wrote** is read from the store for that one move. Filtering a table by the written keys would cost about as much as encoding those rows, which the move must do anyway.

**Threads.** The thread that delivered a busy committed thread's mail now runs the router. It takes over once routing and waking take an eighth of the time, on eight cores or more.
The simulator always gives the router a thread, which it delays and pauses like the others.

## What each step gained

`./bench width/action` ran on a machine of its own, three times in turn. Its host was slow that hour: the same baseline had given 3,405 before.

| ns a commit | 5655e407 | Tables, router and the plain slide |
| --- | --- | --- |
| The edge's committed thread | 4,089, 4,029, 3,789 | 2,140, 1,900, 1,930 |
| Its helper: mail before, router and mail now | 570, 550, 420 | 2,174, 2,055, 2,081 |
| The busiest, as a ratio of medians | 1 | 0.52 |

The floors are about 320 ns for committed state and 110 for the router. Both threads together take only an eighth less than before, so the gain is mostly the split.

The steps were not timed apart on that machine. In one profile each of an edge alone, a move's general matching was a ninth of both stages, and a topic that was fetched just before its use a twentieth.
The plain slide removes the first: a view that moves to cells which the commit did not write takes the shared operations, and then its cells.

A last trim stopped copying a slide's state through every keyed commit, wrote short keys' deletes from their entries, and fetched the instructions together. It was timed only with `./bench edge`,
on a busy machine and in turn. Committed state went from 1,269, 1,597 and 1,433 ns to 1,175, 1,370 and 1,241, and the router from 507, 608 and 589 to 554, 564 and 487.

**A wrong guess.** Alone, on one core with warm caches, the router took 730 to 810 ns beside 1,710 to 2,060 for committed state, so it seemed to have room. In a node it takes 2,100.
About 500 of that is waking the session threads. The rest was not traced on the quiet machine. On a busy one, its profile had waits for memory in the map of cells and in their tables,
and page faults from batches that were allocated anew.

**`./bench width` did not move,** at 248,000 to 383,000 commits a second against 237,000 to 472,000. In every run the writer's thread was full.

| A returning client, alone on a busy machine | Committed state | Router |
| --- | --- | --- |
| A snapshot | 95 to 180 µs | 3 to 6 µs |
| A resume over 300 ms of an action game with 40,000 players | 2,300 µs | 3 µs |
| Leaving | 20 to 26 µs | 1 µs |

A snapshot's profile is now flat: it binds nine queries and reads the rows that rules guard. A resume asks each of 50 topics in each of 40 blocks of history.

## Tests

`oracle::cell_tables` plays one game on nodes with much room for tables, little or none, and on one that reads in slices. All must send the same bytes. Its first run found the gap above, so its publishes
change rules and no index. A planted bug, which copied a cell that its commit had written, failed it at once.

The five uneven workloads were played with 1,500 or 4,000 players, and their audits were clean. The machine was full, so their latencies say nothing. On an edge alone with 3,300 viewers, a commit of
`uneven.toml` took committed state 1.8 µs, one of `wide-views.toml` 1.9 and one of `mixed-ticks.toml` 1.2, in one run each. No one function stood out.

## Not done

- Windows under rules neither slide nor have tables. Whether a guarded query comes to cells can depend on hidden rows, so its order cannot follow from that.
- Replay still reads each record twice, once to fetch ahead. It is about a third of the committed thread.
- A row that crosses cells waits for two lines in turn, its cell's entry and its topic. Replay's look-ahead could fetch both, for an estimated 5%.

## History by time

32 MiB last 0.4 s at 600,000 commits a second. The history now also keeps 4 s, within an eighth of the clients' memory and 512 MiB. What it takes beyond 32 MiB comes out of the session threads' share.
