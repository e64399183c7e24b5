# Quicker migrations

## The problem

At 40 million rows on four cores, 39af10a5 took 311 s to add an ordered index and 361 s to widen a column, which also doubled its memory. A restart took 21 to 92 s
instead of 7, and importing a million rows 20 s. The aim was a quarter of each migration, and a restart within twice a fresh checkpoint's, with no call waiting longer.
Steps get a quarter of the writer's time, so those migrations were 1.9 and 2.3 µs of work for each row. Every node repeats that work, and so does a restart before the next checkpoint.

## Figures

39af10a5 and 78bf0cfd ran in turn on three sets of four cores, each with three voters, 4 million rows and 1,000 calls a second. The sets shared one disk with other runs.
The index's gain includes both of its designs below.

| Step | 39af10a5, s | 78bf0cfd, s | Longest wait of a call before; after, ms |
| --- | --- | --- | --- |
| Widening `u32` to `i64` | 33.0; 39.6; 34.4 | 2.1; 2.5; 2.2 | 73, 74, 80; 45, 42, 141 |
| A new ordered index | 28.9; 18.0; 28.9 | 12.2; 15.5; 9.2 | 78, 56, 111; 125, 94, 44 |
| Importing a million rows | 36.9; 24.9; 36.4 | 11.1; 13.4; 8.8 | 35, 65, 41; 37, 41, 21 |
| A restart just after the index | 5.7; 3.9; 6.1 | 4.0; 3.9; 4.5 | |
| A restart after that and the widening | 2.6; 3.2; 2.4 | 3.5; 6.6; 4.1 | |

Only the widening meets its aim. In the first set its peak fell from 1,616 MiB to 822, the index's rose from 1,194 to 1,404, and a plain restart took 0.7 s.
The last restart is slower because it replays the index: the widening used to free so much memory that a checkpoint followed it.

One run had 40 million rows and one voter. A restart took 6.1 s from a fresh checkpoint and 19.1 s with a full log, and the import 9.3 s. The run was cut off about 85 s into the index, so the widening was not reached.

## A new ordered index

Rows went into the tree in the order of their slots, so each insert waited for memory at several levels.

| Option | Verdict |
| --- | --- |
| The bulk loader on a captured table, on other threads, and then a merge of later changes | Only reasoned about. The engine has no threads of its own, and each node would finish at another time than the log says. |
| Sort each step's rows | Only reasoned about. 256 keys share no leaf in a tree of millions. |
| Deal the *slots* into up to 2,048 ranges of keys, and then insert range by range | Built first. On 20 million random values it took 722 to 795 ns of CPU a row, against 1,612 to 1,819. But it reads each row twice, the second time at random, and each key still descends the tree. |
| Deal the *keys*, sort each range in the cache, and merge runs of 512 into the tree | Chosen, in b82b04e3. The keys take no more than the finished index is counted as, and the leaves end nearly full. |
| More than a quarter of an idle writer's time | Not needed. |

A row that changes meanwhile is inserted at once, and a bit says that its waiting key is stale. A unique index still inserts row by row, in sorted order, because only the row tells whether a key may clash.
The records are unchanged throughout.

I expected 250 ns a row from the second design. At 5 million rows on a machine with a load of 70 it took about 500, and was hardly quicker than the first, whose random reads still fit the cache there.
A third of that is writing the sort key and a fifth is dealing it, and fresh pages cost as much as the sort.

## Widening a column

Types that keep their bytes, such as `u32` to `u64`, were always free. The others went through a draft: each row was converted, logged, and inserted into a second table.
[Added columns](added-columns.md) already rewrite a row in its slot when it is first reached, and widening now does too. What was hard is that the checksum and the size must be exact at the publish.

| Option | Verdict |
| --- | --- |
| Hash each row as if it were still narrow, as fills are left out | Only reasoned about. It would be instant. But every later write would pay for it, through all the widenings that the column ever had. And the size cannot be known without a pass, since growth depends on the values. |
| A *survey* in steps, which sums the hashes and lengths that the rows will have | Chosen, in 791b4b0e. It takes about 100 ns a row, logs no row, and leaves nothing behind. It even ends the table's fills, with their slower hash. |

Like an index, the survey is no part of the replicated state, and a node that has missed it does it at the publish.

An open image and an undo must get the old rows back, so only changes that can be reversed qualify. That is why a dropped column still takes a draft. So does a column in an index, which cannot be built ahead on rows that do not exist yet.
The log names only the new types, so what `widening.rs` makes of them is a stored format. It is therefore separate from the planner's recoding, which follows renames and may change, and the planner uses it only where the two agree.
It also moves a NaN's bits itself, since a cast may not give back what it was given.

The random test of two worlds, of which one rewrites its rows, found one bug before it landed. Undoing a publish put its survey back, and undoing an earlier publish then left that survey on other columns.

## Restarts

A widening is no longer replayed row by row. The log can still grow as large as the checkpoint, and replays more slowly than that loads.
Starting a large world's checkpoint after a quarter as much log was tried, in the commit "Take a large world's checkpoints four times as often", and taken back. The restart above still took 19.1 s with it, against 21 s earlier.
My guess is that a checkpoint under heavy writes only keeps pace with the log, so starting it sooner hardly shortens that. This was not checked.

**A new index is still replayed in its steps, on one core, so a restart just after one misses its aim.** The commit "Build a new index in one go while a node catches up" used all cores for it, and the next
commit of code takes that back. A loaded machine showed no gain (10.1 s against a fresh checkpoint's 4.5). And its one more message to the writer led the simulator's seed 851 into a stall with another cause:
two voters refuse the third after it was cut off, the disk of one of them then fills for good, and it cannot store the step that would let the third back in. That stall is not mended.

`rolling-restart` gave up on a node after 300 s. It now waits until a node has reached no new entry or chunk for that long.

## Imports

A million rows were 3,400 batches, each of which waited for two commits: its dry run's and its own. Parsing took another 5 to 9 s on one core.

| Option | Verdict |
| --- | --- |
| Several streams side by side | Only reasoned about. A stopped import could no longer go on from one row and one ID. |
| Several batches in flight on one stream | Only reasoned about. The writer would have to refuse a batch whose predecessor failed, which changes the protocol. |
| Larger batches, only for a file that would need over 512 of them | Chosen. They grow to at most 4,000 rows and 256 KiB of text. **So a call can wait for up to eight times as many rows as before**, which is a few milliseconds. |
| Parsing blocks of rows on all cores | Chosen too. The check for duplicates stays on one, and the first problem in the file is still the one that is named. |

## The ten richest players

A summary stopped at 100,000 groups, so this was refused in a large world. A group takes some hundreds of bytes, so only raising the limit could have killed a node. Further passes over the table,
each for a share of the groups, would need one open image for each pass to stay exact. Edges have no disk to spill to. So once the groups are full, the rows of new ones are set aside in memory, with only
the columns that are read, in 1,024 parts by their group. Each part is then summed up alone, and the best groups so far are kept. That memory is limited to half of what the world may still grow by.
These options were only reasoned about, and the time at 40 million rows was not measured.
