# Counts and ranks

**Problem.** A model that built a game could find a player's rank only by copying every row above it. That passed the call's deadline at 100,000 rows.
Ordered indexes were the standard library's `BTreeMap`, which keeps no counts.

| Option | Result |
| --- | --- |
| Counts in a second structure, for indexes that ask for them | Only reasoned about. Each write would search twice, and a game would have to know to ask. |
| A B+ tree whose entries hold the rows under them, with a binary search in each node | Built first, and 1.3 to 1.7 times as slow as before on a small table. I had expected it to be quicker. |
| The same, with a walk over the keys' first words | Chosen. Nodes of 16 entries were no better than those of 32. |

A range is two ranks, so `count`, `nth` and `skip` are the iterator's own, and leaves need no links. Undo, migrations and replay change the counts through the same two
methods as any write. A bulk load now also builds the leaves on many cores.

One table with a random 64-bit column, on one core of a busy machine, in ns. The second of two rounds is shown; the first was noisier, in the same order.

| | 10,000 rows: before | after | 2 million: before | after |
| --- | --- | --- | --- | --- |
| Change a row's indexed value | 484 | 362 | 2,776 | 2,165 |
| Look a value up | 239 | 151 | 1,333 | 895 |
| Read ten rows from a value | 286 | 183 | 2,194 | 1,642 |
| Take the first row and add a last, as timers do | 437 | 406 | 1,435 | 1,454 |
| Scan, for each row | 22 | 25 | 69 | 76 |
| Build, for each row | 144 | 159 | 657 | 257 |

Emberfall declares no ordered index, so its writer meets this tree only in the tables of timers.
