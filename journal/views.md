# How views are kept

At peak a node takes 60,000 commits a second on one thread and may have 19,000 viewers. A commit is seen by 80 of the
world's players on average, and one row by 8,000. So that thread cannot afford work for each watcher, or for each query.

Figures are medians from `cargo bench -p worldkeep-views` on a 32-core AMD EPYC VM whose load average was between 20 and
120. Only those that were taken side by side compare well.

## Rules are part of the query

A query and the rules of its tables are multiplied out together, and bound for one viewer into selections that hold only
constants. Equal selections are one topic. Nothing that is shared knows about identities, so it cannot be shared with
the wrong one.

Reasoned about, not built:

- **Filtering each delivery by the viewer's rule.** It is work for each watcher, and a `LIMIT` would count hidden rows.
- **A dataflow graph with a node for each operator.** It is more general, but keeps the rows of every join. Here a topic
  holds no rows, so its size does not depend on what it selects.

## Two kinds of join

Treating every joined table as *followed* (read its rows, make a topic for each) is general, but for entities by location
it would bind every watcher of a chunk again whenever anything in it moved. Treating every join as a *link* inside a
shared topic cannot express a window around my avatar. So the planner picks for each table. Rows picked by `:viewer` are
followed even where a link would do: as a link, each member of a channel would have a topic of its own.

## A ranking keeps a boundary, not rows

A top N is its selections up to the place of its last row. A commit moves that place by as many index entries as rows came
or went. With 10,000 rows a crossing took 1.5 to 2.6 µs, and with a million 1.7 to 2.9 µs. This needs ordered indexes to
break ties by the primary key; otherwise a seek would walk all equal scores.

## Moving a view is waiting for memory

I estimated 30 µs for a step into the next cell. The first version took 87 µs, and a fifth of the whole profile was the
first touch of each row.

| Side by side, load average 120 | Moving a view | A login |
| --- | --- | --- |
| As first written, with the node's allocator | 66 µs | 98 µs |
| Touching 64 rows and the viewer's topics ahead (382dfd0) | 48 µs | 87 µs |

That was in a benchmark, whose caches are warm. In a real node the session threads empty them between two batches, and a
profile at 30,000 players was a list of single loads: two for each hash look-up, one for each allocation, four for each cell.
The later figures in this file are from a machine about twice as fast, three runs of each build, taken in turn or side by side.

| Change | Share of the thread before | After |
| --- | --- | --- |
| Small topics keep their rows encoded until one changes; the look-ups of the others run close together | 10% in index look-ups and read-ahead | 4% |
| A hash table that fetches its tag and its entry together, with keys of up to 7 bytes in the entry. It also interns such topics | 14% | 10% |
| Binding and moving allocate a few times, not dozens | 6% in the allocator | 1% |

Those shares are of one profile each, and the second is of a smaller whole.

| | Before | After |
| --- | --- | --- |
| The three committed threads, `steady.toml` at 30,000 players on 8 cores | 0.48 to 0.58 cores | 0.41 to 0.44 |
| Moving a view, in the benchmark | 34 to 43 µs | 17 to 19 |
| A login | 65 to 78 µs | 34 to 41 |
| A viewer's memory | 2.5 to 2.7 kB | 3.4 to 3.5 |

Fetching the ends of the output buffers ahead gained nothing (0.387 and 0.396 cores without, 0.383 and 0.387 with). One miss
remains in routing each commit, 7% of the thread. Hiding it needs the row before the store applies it.

## Commits that concern nobody

On one of many edges, most commits touch no topic. Setting up the matching cost as much as its look-ups, so these now come
first, alone. With 200 viewers of 40,000 players, the views' samples in a profile fell from 176 and 194 ns a commit to 94 and
97, beside 200 to 400 ns for applying it. A node with no viewers only copies the commit into its history. In a real cluster at
200,000 commits a second, that thread took a quarter of a core on such a voter, before and after (one run each).

## Long pauses

The slowest login took 22 to 47 ms while all topics lay in one doubling vector, and 10 to 20 ms in the store's paged one. The
rest is not the views' work. On an idle core the slowest of 19,000 took 1 ms in some runs and 7 to 18 ms in others, and a
commit that only appends to the history showed 6 ms in the same runs. A program that does nothing but touch fresh huge pages
found the cause: each took 0.06 ms of CPU time in two runs and 5 ms in a third, presumably when the VM's host had to supply
the memory. Two or three in one login would make the slowest. On a busy core, the scheduler's 4 ms slices add
to that. Memory would have to be touched ahead on another thread, for all of a node's parts.

## Ranges and boxes

The aim was that 10,000 ranges cost at most twice what 100 do. They are in an R-tree for each key and form of query. A
grid for each size of range was only reasoned about: it does nothing for ranges with an open end.

| Runs taken in turn | 100 ranges | 10,000 | 100 boxes | 10,000 |
| --- | --- | --- | --- | --- |
| The library's defaults | 0.85 µs | 1.84 µs | 0.98 µs | 2.61 µs |
| Not reading the topic for a row well inside | 0.73 | 1.36 | 0.80 | 2.00 |
| And 14 children to a node | 0.72 | 1.32 | 0.78 | 1.86 |
| The same, later, on a quieter machine | 0.44 | 0.76 | 0.48 | 1.09 |
| And a search without branches | 0.42 | 0.71 | 0.45 | 0.94 |

The library's tree could not bound a removal, which searches every node that contains the extent, and a client can make
thousands of equal ones. The views now have a tree of their own, which knows each topic's leaf and keeps a node's bounds side
by side.

| | 100 ranges | 10,000 | 100 boxes | 10,000 |
| --- | --- | --- | --- | --- |
| The library's | 0.44 to 0.46 µs | 0.75 to 0.83 | 0.46 to 0.48 | 1.00 to 1.11 |
| The views' own | 0.41 to 0.43 | 0.56 to 0.61 | 0.45 to 0.48 | 0.90 to 0.96 |

The ratio for boxes was 2.2 to 2.3 and is 1.9 to 2.1, so it is at the aim and not safely within it. Cutting a full node in the
middle made a search visit 7.4 nodes, where 4 would do; cutting where the halves overlap least, 4.9. Choosing a child by the
overlap that it would gain made that worse, at 5.8.

## What the comparison with SQLite found

- An empty list beside a wide range made the product of their widths zero, so billions of integers passed for a few cells
  and the process ran out of memory.
- Trusting the R-tree's extents broke `x BETWEEN 4.0 AND 2.0`, because the library swaps a rectangle's corners.

Eight bugs were planted one at a time, and the 300 default seeds caught each: no muting of a viewer whose topics
shift; links matched only in the state after; rules skipped on joined tables; `NOT IN` ignoring NULL; a replay that
overlooks the topics made by a move; ties not read whole; a box's edge trusted; and a read of the past that keeps later rows.
So were four later ones: encoded rows kept after a change, kept with a row that the commit wrote, or used beside an overlapping
topic; and the first look-up forgetting a row's old key.
