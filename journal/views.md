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

What remains is mostly the 18 index look-ups, at four dependent misses each. Keeping each cell's encoded rows on its topic
would save those. I did not build it: at 2,100 crossings a second on each of four edges, moves take a tenth of the thread.

The slowest login took 22 to 47 ms while all topics lay in one doubling vector, and 10 to 20 ms in the store's paged one.
I have not found what the rest is.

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

In later runs, which were not pinned to a core, the ratio was 1.7 to 2.3 for ranges and 2.3 to 2.9 for boxes. So the views
alone miss the aim for boxes. The difference is a microsecond or less, and comes from a deeper tree that is not in cache.

## What the comparison with SQLite found

- An empty list beside a wide range made the product of their widths zero, so billions of integers passed for a few cells
  and the process ran out of memory.
- Trusting the R-tree's extents broke `x BETWEEN 4.0 AND 2.0`, because the library swaps a rectangle's corners.

Eight bugs were then planted one at a time, and the 300 default seeds caught each: no muting of a viewer whose topics
shift; links matched only in the state after; rules skipped on joined tables; `NOT IN` ignoring NULL; a replay that
overlooks the topics made by a move; ties not read whole; a box's edge trusted; and a read of the past that keeps later rows.
