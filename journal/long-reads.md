# Reading in slices

[One way to read](one-way-to-read.md) has since replaced much of what this says of the views.

## The problem

A read was done whole, so one of 290,000 rows held a node's other clients for 20 to 75 ms ([abuse](abuse.md)). The limits on
reads existed to make that rare, and one of them refused a player's snapshot because of its earlier ones.

## What was built

A request is tried for 1 ms, as before. If that is not enough it is bound again as a *shadow*: a watcher that no shard knows.
Commits then find the rows that change for it by the ordinary matching, joins and rankings included. Passes over its topics find
the others. Both write into one sorted map from a row's key to its operation. When the last pass ends the map is exact, and the
viewer takes over its shadow's topics in the same turn. A change of queries is the same with two sets of topics, of which the
old one stays live meanwhile. A one-off query keys the map by its order, and keeps only the first rows and some to spare.

The caller's side is a retry: a request that is cut short is made again once its rows are ready. So a Welcome, a change, a
restored query and a forced snapshot needed no states of their own.

**A stable order came free.** A hash index's group moves its last member into a hole, and a table moves its last row into a
vacant slot. Both only ever move a row *down*, so a scan from the last position to the first misses nothing. It may meet a row
twice, which the map absorbs. The one exception was compacting a table, which took a row out of its group and put it back at the
end. It now keeps its position.

**A view that moves during its read** has the topics that it gained and lost read at once, up to some 4,000 rows. Past that it begins again.

**A client that a commit evicts** used to get its snapshot inside that commit, with all the others. It now stays at its offset
until its turn: its heartbeats repeat that offset and its outcomes wait.

## Options that were thought through, and not built

- Reading at a fixed offset through the history. A long read outlives the history, and each slice would rewind further.
- Beginning again at every move. A large view that follows a walking avatar would never finish.
- Sending the scanned rows, and then the changes since, in one block. Clients are promised one operation for a row.
- A tree of single rows for the map. Joining and freeing 290,000 entries at the end would be a hold of its own, so rows lie side by side in leaves.

## What is not sliced

Binding reads the rows that a query follows, and opens its rankings. Both are inside the planner's recursion, which cannot
stop half way. They keep the reserve that all long reads had. The finished result is still copied whole, here and by the session thread.

## How it is checked

The SQLite oracle plays 150 more worlds with slices of a row or two, and some 14,000 commits between them. It passed at
its first run, but for a floor on that count that I had guessed too high. Its tables never grow enough to be compacted, so a separate test
deletes 40,000 of 60,000 rows during a read.

## What was measured

All on 16 cores of a 32-core VM that was running builds and other benchmarks, one run each. `./bench abuse` had a p99 of 15 to 18 ms
for calls with no abuser at all, so small differences say nothing. The figures are the p99 of the others' small queries, in ms, beside
one connection and beside 1,000.

| Kind | First version; alone 4.3 | With shadows billed; alone 6.8 |
| --- | --- | --- |
| `large-queries` | 5.8, 7.3 | 9.1, 19 |
| `scans`; `sorts` | 6.5, 6.1; 6.6, 12 | |
| `everything`; `overlaps`; `forms` | 6.2, 7.8; 6.6, 7.5; 7.4, 7.4 | |
| `rankings` | 7.1, 9.5 | |
| `followers` | 115, 114 | 9.2, 16 |
| `wide-joins` | 21, 113 | 4.9, 6.3 |

The longest wait beside `large-queries` was 15 ms in the first run and 40 in the second.

**A wrong guess.** I billed a shadow to nobody, since hidden rows can decide whether a read is long, and since a read soon ends. But a costly shadow
makes commits slow, and slices come between commits, so its read does not soon end. A shadow now costs its player what a subscription does.

In `cargo bench -p worldkeep-views -- game`, run twice side by side with the code from before slices and meters, a commit took 2.11 and 1.75 µs
before, and 1.82 and 1.73 after. One that moves a view took 23.4 and 19.6, then 20.4 and 19.6.
