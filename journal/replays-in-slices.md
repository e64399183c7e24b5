# Replays go in slices

[One way to read](one-way-to-read.md) has since replaced much of what this says of the views.

## The problem

A replay was done at once, so it needed a limit. A limit on its real work [gave away hidden values](bugs/resume-reads-a-hidden-rows-value.md), and so did the
limit on a live move, since both ended in a snapshot. A forecast of the worst case closed the first leak, and at once
[cost ordinary players their events](bugs/own-events-are-lost-when-others-are-busy.md) while it [missed a real worst case](bugs/one-resume-holds-the-node.md).

## The decision

A replay is an object that outlives commits, and takes short steps. The forecast is gone. A move, a join or a `LIMIT` that passes its limit in a commit
leaves the client behind for that replay, whether the work was hidden or not. Had only hidden work done so, a snapshot would still have told the two apart.

Slices had been turned down because a search at an old offset seemed to need a cursor that survives later commits. The long reads' cursor is enough. It meets
every row that is not written meanwhile, and the history has the old side of all the others. The past does not change, so nothing found is taken back.

| A long step | Becomes |
| --- | --- |
| Looking for the commits that touch the view | One topic in one block of the history at a time |
| A search that a binding needs | The binding is thrown away, the search is done in steps, and the binding is made again with its rows |
| A commit that the live code cannot do in about half a millisecond | The view is read in steps before and after it, and the two are compared |
| Binding at the latest offset | The long reads' scouts |

## What bounds it

Time does: a replay is given up 5 s after its first try. Without that, a publish that leaves 40,000 leaderboards behind would stall for as long as their replays
take, since clients whose outcomes wait make no commits to push the history out. That was reasoned, not run. The deadline tells a player only what its clock does.
Replays have their own lines, so a storm keeps no other read waiting, and all but four in each line hold no rows. Resumes keep their limits on what the client can
see anyway: bytes, transactions, and the work of queries on public tables. A connected client has those only once it has waited 5 s. Otherwise a padded move beside
a costly public query would choose between a transaction and a snapshot again.

## Options that were thought through, and not built

- Trying the long commit again with remembered searches. That needs a hook in each kind of search, and the rows that a changed partner leads to would still be routed at once.
- A much larger limit, or a drawn one. Repeated moves multiply one hidden row's work until it passes any.
- Sending a connected client its transactions as they are found. A stalled client would then hold memory without bound.

## What went wrong on the way

- A ranking's price counted as work even when it was too high and nothing was read. One step seemed to take 1.2 million rows.
- A test without a clock ran for over ten minutes: 200 `OR`s under a `LIMIT`, over 100,000 writes, need a comparison for each commit. On a node the deadline ends that.
- The events of a snapshot that suspends a query were replayed at once, after the snapshot, with an exact limit. The snapshot now waits for them.
- The budget of all resumes heard of a failure only at its end, so every client of a storm could begin before the first had failed. It now counts work as it is done.

Further tests then found more, each with its own file: [a failover during a resume](bugs/failover-during-a-resume.md), [a replay that could not gain on the world](bugs/short-reconnect-takes-ten-seconds-and-loses-events.md),
[an order of rows that told the way](bugs/resume-still-reads-a-hidden-rows-value.md), [a crowd that sorted one table again and again](bugs/one-move-freezes-a-crowd-and-loses-its-events.md)
and [a publish that emptied the history](bugs/unrelated-publish-loses-connected-players-events.md).

## What it costs, and what still shows

A fuzzer ran for 30 s on a busy machine, before and after. All caches and events equalled its model.

| Hidden rows | Snapshots before | After | Players with a read unanswered at the end, before | After |
| --- | --- | --- | --- | --- |
| 6,000, half of the clients of 0.1.0 | 166 | 8 | 0 | 0 |
| 16,000 | 99 | 18 | 0 | 1 |
| 150,000 | 19 | 9 | 6 | 9 |

A client whose view is too costly to keep up now waits up to 5 s for its snapshot, and its reads and outcomes wait too. A resume that needs over 1 ms takes several turns.

The limit of a live move is still exact, and a transaction that was replayed comes later than one that was not. So a player with a clock can still pad a move and try
a value. A commit cannot wait, so some limit has to be there. One row's joins, and the later changes under one key that they pass, are still done at once.
