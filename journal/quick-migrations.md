# Quicker migrations

## The problem

At 40 million rows on four cores, 39af10a5 took 311 s to add an ordered index and 361 s to widen a column. The aim was a quarter of each, with no call waiting longer.
Steps get a quarter of the writer's time, so those are 1.9 and 2.3 µs of work for each row. Every node repeats that work, and so does a restart before the next checkpoint.

## A new ordered index

Rows went into the tree in the order of their slots, so each insert waited for memory at several levels.

| Option | Verdict |
| --- | --- |
| The bulk loader on a captured table, on other threads, and then a merge of later changes | Only reasoned about. Its floor is 0.5 µs a row, but the engine has no threads of its own, and each node would finish at another time than the log says. |
| Sort each step's rows | Only reasoned about. 256 keys share no leaf in a tree of millions. |
| Deal the slots into up to 2,048 ranges of keys, and then insert range by range | Chosen. It holds four bytes and a bit for each row, and the records are unchanged. A row that changes meanwhile is inserted at once, and its bit is cleared. |

The table gives CPU time for each row, in a table alone with steps of 256 slots. Old and new ran side by side on a machine with a load of over 100.

| Rows | Values | Before, ns | After, ns |
| --- | --- | --- | --- |
| 20 million | Random | 1,819; 1,761; 1,612 | 795; 783; 722 |
| 20 million | Rising with the slots | 283; 354; 266 | 312; 306; 323 |
| 100,000 | Random | 495 | 383 |
| 100,000 | Rising with the slots | 190 | 286 |

So the bad case is 2.3 times quicker, and a small table that is in order already is half as slow again. The first step takes the sample, which took 2 to 18 ms of wall time on that machine.
A whole publish was not timed. By these figures it takes about 135 s, which **misses the aim of 78 s**. A duplicate in a new unique index is now found in the second half of the work.

## What was not done

- **More of an idle writer's time.** Half instead of a quarter would meet the aim for an index. It needs a quiet machine to show that calls and edges do not suffer, and there was none.
- **Widening.** Each row is converted, logged and inserted into a second table. Only doing it lazily, as for added columns, can reach a quarter.
- **Restarts.** Replay gains as much as the index does, and nothing else changed.
- **Imports.** Of 20 s for a million rows, the command's own CPU time is 9 s, and the rest is some thousands of round trips, one at a time. Resuming depends on that order, so it needs a new design.

`rolling-restart` gave up on a node after 300 s. It now waits until a node has reached no new entry or chunk for that long.

## The ten richest players

A summary stopped at 100,000 groups, so this was refused in a large world. A group takes some hundreds of bytes, so only raising the limit could have killed a node. Further passes over the table,
each for a share of the groups, would need one open image for each pass to stay exact. Edges have no disk to spill to. So once the groups are full, the rows of new ones are set aside in memory, with only
the columns that are read, in 1,024 parts by their group. Each part is then summed up alone, and the best groups so far are kept. That memory is limited to half of what the world may still grow by.
These options were only reasoned about, and the time at 40 million rows was not measured.
