# Billing that does not show who else is watching

[One way to read](one-way-to-read.md) has since replaced much of what this says of the views.

## The problem

A topic with one holder was billed to it, and one with several to nobody. So a player who kept its account near the limit
could tell whether anybody else watched a cell, and from that where a hidden avatar was. Two identities could also do
together what neither could alone. The bills were sampled, players were known by a hash, and every step of the matching asked who paid.

## What was built

Matching counts its work on *meters*: one for each topic that asks more than a key, and one for each link. It knows no players.
Each player who holds a meter pays for all of it. Joining or leaving in the middle of a period subtracts or adds the reading
so far, so a bill is exact.

Adding up the bills takes a step for each holder, which would be 19,000 for a leaderboard. But no player can have used more than all the
meters together. So bills are added up only when that total passes one player's share of a period of 20 ms, or could have
emptied somebody's reserve. The result is the same whenever that happens, so the timing shows nothing either.

A topic that asks only for a key has no meter and no list of holders. A row meets one such topic at most in each form, so those
are paid for by the number of forms, as tries of hidden rows already were. Most of Emberfall's topics are of that kind.

## Options that were thought through, and not built

- Dividing a topic's cost among its holders. That shows their number.
- A fixed price for each query, with no meters. It has to assume the worst, and so ends a client with a hundred disjoint ranges, which cost almost nothing.
- Reading each viewer's meters in turn. With 19,000 viewers an abuser is found a second late.

## What the test found

Two worlds get the same commits, and other players stay subscribed in only one. A player's charges, refusals and bills must be equal.
The first version failed in these ways:

- A ranking's boundary can rest on a deleted row, so the work of its next step depends on its age. Short steps now have a price by the rows that they move.
- A topic of events has nothing to read, but its encoded copy was charged a look-up.
- Work on the hidden meter left out what a shared topic saved, which changed the rough excess.
- A row that somebody else's ranking passed over was skipped by a move in the same commit, and so cost it less.

Reading the code for those showed three more: a row was tried once or twice by the columns that *other* topics test, a lone
topic under a key had no tree to rule rows out, and a ranking's feeds were read in the order of their ids.

An existing `LIMIT` is charged a price by the number of its candidates, as a new one is. Where that cannot be known without reading
them, the second viewer really reads them again. Encoded rows are kept only for topics whose reading has a known cost.

## Moves

Each follower of a row had a budget of its own, so a thousand of them made one commit a thousand times as long. A commit now moves
views for a fixed time. It evicts the rest, who get the same transaction by the replay that resumes use. A snapshot would be
cheaper, but it would skip transactions, and show a player how many others follow the same row. Evicting still takes a step for each.

The same replay serves a publish. A client whose queries name and select no changed column is planned again and replayed to
from just before it. The log says which columns a rewrite copied, since a node cannot tell that from the two schemas.

## When to make the snapshot that a publish forces

Emberfall's bots take `SELECT * FROM item`, so adding a column gives all of them a snapshot. Both ways were built. `./bench item` ran once for each, with
12,000 players on three voters, on 16 cores of a busy VM. With no publish, the longest wait of a call was 40 to 47 ms in those runs, and 69 to 86 in a third.

| The snapshot is | Longest wait of a call | Deliveries |
| --- | --- | --- |
| as of the client's turn | 229 ms | those of up to a second or two are in the snapshot instead |
| as of the publish, and the rest is replayed (af4f7af) | 1,696 ms | all come, with a p99 of 1,073 ms in that phase |

The first is kept, except for clients of release 0.1.0, whose snapshots cannot carry the events that they would miss. The first run's audit failed
because it hashed the new column, which the bots do not see; the second's was clean. Adding an index gave 78 and 101 ms.
