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
A publish that changes a view's cells [has it planned again](bugs/an-index-leaves-a-view-its-old-order.md).

**A cell that the commit wrote** is read from the store for that one move. Filtering a table by the written keys would cost about as much as encoding those rows, which the move must do anyway.

**Threads.** The thread that delivered a busy committed thread's mail now runs the router. It takes over once routing takes a sixteenth of the time, on eight cores or more.
The simulator always gives the router a thread, which it delays and pauses like the others.

## What each step gained

`./bench width/action` ran on a machine of its own, three times in turn. Its host was slow that hour: the same baseline had given 3,405 before.

| ns a commit | 5655e407 | Tables, router and the plain slide |
| --- | --- | --- |
| The edge's committed thread | 4,089, 4,029, 3,789 | 2,140, 1,900, 1,930 |
| Its helper: mail before, router and mail now | 570, 550, 420 | 2,174, 2,055, 2,081 |
| The busiest, as a ratio of medians | 1 | 0.52 |

The floors are about 320 ns for committed state and 110 for the router. Both threads together take only an eighth less than before, so the gain is mostly the split.

Later the two were switched off in 68a60bfa, for one run of 3 s each on such a machine. The times are in µs a commit.

| | Committed thread | Its helper |
| --- | --- | --- |
| Neither | 4.02 | 1.17 |
| Cell tables alone: the committed thread routes, and its helper only wakes the others | 2.91 | 0.70 |
| The router's thread alone: no cell has a table | 3.67 | 1.64 |
| Both, in two runs under a profiler | 2.47, 2.12 | 2.17, 2.20 |

So the tables gain 1.1 µs by themselves, and the thread 0.35 without them and 0.6 to 0.8 with them.

The slide was not timed apart. In one profile each of an edge alone, a move's general matching was a ninth of both stages, and a topic that was fetched just before its use a twentieth.
The plain slide removes the first: a view that moves to cells which the commit did not write takes the shared operations, and then its cells.

A last trim stopped copying a slide's state through every keyed commit, wrote short keys' deletes from their entries, and fetched the instructions together. It was timed only with `./bench edge`,
on a busy machine and in turn. Committed state went from 1,269, 1,597 and 1,433 ns to 1,175, 1,370 and 1,241, and the router from 507, 608 and 589 to 554, 564 and 487.

**A wrong guess.** Alone, on one core with warm caches, the router took 730 to 810 ns beside 1,710 to 2,060 for committed state, so it seemed to have room. In a node it takes 2,100.
Nearly half of that turned out to be the kernel: see [the second round](#a-second-round).

**`./bench width` did not move,** at 248,000 to 383,000 commits a second against 237,000 to 472,000. In every run the writer's thread was full.

| A returning client, alone on a busy machine | Committed state | Router |
| --- | --- | --- |
| A snapshot | 95 to 180 µs | 3 to 6 µs |
| A resume over 300 ms of an action game with 40,000 players | 2,300 µs | 3 µs |
| Leaving | 20 to 26 µs | 1 µs |

A snapshot's profile is now flat: it binds nine queries and reads the rows that rules guard. A resume asks each of 50 topics in each of 40 blocks of history.

## Tests

`oracle::cell_tables` plays one game on nodes with much room for tables, little or none, and on one that reads in slices. All must send the same bytes. Its publishes
change rules and indexes. A planted bug, which copied a cell that its commit had written, failed it at once.

The five uneven workloads were played with 1,500 or 4,000 players, and their audits were clean. The machine was full, so their latencies say nothing. On an edge alone with 3,300 viewers, a commit of
`uneven.toml` took committed state 1.8 µs, one of `wide-views.toml` 1.9 and one of `mixed-ticks.toml` 1.2, in one run each. No one function stood out.

## A second round

Both threads stood near 2.1 µs. On the quiet machine 47% of the router's samples were in the kernel, two thirds of those in waking 16 session threads for each batch.
The committed thread's profile was flat. Callgrind counted about 6,000 instructions a commit for it, of which replay had 2,800, slides 1,200, finding the commit keyed 800, and the history 300.

| Change | Its own gain |
| --- | --- |
| Fetching the topics, anchors and subscribers of the next commits from replay's look-ahead, one step in each commit. Claiming a batch's lines for writing, since other cores last read them. Built in 16c28a65, and removed in 7ef22726 | None. The committed thread took 2.05, 2.17 and 2.11 µs against 2.47 and 2.12, and the router 2.10, 2.13 and 2.14 against 2.17 and 2.20. The look-ups lost 2.2 points of the profile, and the fetching took as many |
| One mask for each table tells that an update concerns only the router. Windows with the same cells list them once | 510 instructions |
| A change's two rows are copied at once, and a slide visits each topic once | 230 instructions |
| A resting session thread with no call under way sleeps out its rest, so the router need not wake it | With the rest, the router went from 2.1 µs to 1.56. It helps only threads whose clients just watch, as in this benchmark, or seldom call |
| Spare batches are bounded by 16 MiB, and not to 32 | Not timed. On a full machine, where batches queue, 18% of the router's samples had been new pages |
| Session threads find a topic's watchers in a dense array, and not by its hash | The look-ups had been about 18% of those threads on a full machine. In one run each, `uneven.toml` went from a p99 of 96 ms and 801,000 frames a second to 58 ms and 852,000, but the host took more from the first |

| `./bench width/action`, three runs in turn, ns a commit | 5655e407 | fbc37979 | Floor |
| --- | --- | --- | --- |
| The edge's committed thread | 3,742, 4,369, 4,182 | 2,348, 2,108, 2,101 | 320 |
| Its helper or router | 370, 670, 590 | 1,670, 1,560, 1,510 | 110 |
| The committed thread of a voter without a connection | 1,110, 1,310, 1,210 | 1,370, 1,230, 1,220 | 200 |

The host withheld 66 s of CPU time from the first new run.
**The ratio is 0.50, so 0.45 is still missed.** The guess that a flat profile would follow its instructions was wrong: an eighth fewer of them showed no gain in a node.
Replay and the history alone take 1.2 µs there, which is 0.29 of the old time. So the goal of 0.25 cannot be reached by any change to the views.

**The next limit.** In one run of `./bench width` at 465,000 commits a second, the writer took 2.14 µs a commit, an edge's committed thread 1.45, the primary's replica 1.18, a standby's 0.86, and checkpoints 0.12.

**Light load.** At 2,000 players the router took its thread, since waking the session threads alone passed its share. Callers' median went from 1.8 ms to 2.1, in one run each with a noisy host, on 5.0 cores against 5.3.
Only routing counts toward that share now. This was not timed again.

**Uneven loads,** in one run of 10 s each with the bots on the same 32 cores, at 16c28a65. No call was refused, and the audits were clean.

| | p99, ms | Committed | Router | Session threads | Writer |
| --- | --- | --- | --- | --- | --- |
| `one-beat.toml` | 44 | 28% | 17% | 63% | 33% |
| `uneven.toml` | 58 | 32% | 17% | 93% | 33% |
| `mixed-ticks.toml` | 91 | 27% | 15% | 97% | 37% |
| `action.toml` with 15,000 players | 391, but the bots were 247 late | 46% | 25% | 88% | 47% |

So the session threads and the bots end these loads, and neither of these two threads does. For that reason routing was not moved to the session threads.
A later run of the last load, on a worse host, had a p99 of 1,434 ms with the bots 1,352 late.

## Not done

- Windows under rules neither slide nor have tables. Whether a guarded query comes to cells can depend on hidden rows, so its order cannot follow from that.
  A move would also be quicker wherever another player watches, which tells where that player's hidden rows lead. In a profile of `./bench rules` no function had 5%.
- Replay still reads each record twice, once to fetch ahead. Decoding on another thread could save about 490 instructions, and would need that thread to follow every table's layout.

## History by time

32 MiB last 0.4 s at 600,000 commits a second. The history now also keeps 4 s, within an eighth of the clients' memory and 512 MiB. What it takes beyond 32 MiB comes out of the session threads' share.
