# Finding rows by position

**Problem.** A survival game was built as a new user would build it. A box around each player's float position was accepted, worked for one player, and
let almost no call finish with 3,000. Columns for cells, kept by hand, worked well. The aim was a view by position that costs at most twice what those do.

## What a view means

| Option | Result |
| --- | --- |
| Keep the exact box, and let an index find its rows | Built, for one-off queries and areas that stay put. As a view that follows a row it took 327 µs a step through the grid, against 358 through an ordered index and 0.93 by hand. Each step makes new topics that nobody shares, and reads their rows twice. The profile had no single cause. |
| Test each row against each watcher's exact box as it is sent | Only reasoned about. The session threads copy shared bytes without reading them, so this would replace the whole way of deliveries. |
| Let `BETWEEN` round to cells when there is a grid | Rejected. Adding an index would change a query's answer in silence. |
| A condition of its own, `NEAR`, which promises the radius and may give more | Chosen. It is the window of cells that views already slide, with the same topics and cell tables. |

A circle needs no condition of its own. The cells that a circle can touch, from anywhere in the centre's cell, differ from the square's only from nine by nine cells on.

`NEAR` without a grid could have been refused. But then a publish that dropped the grid would stop shipped clients, and events, which have no indexes, could not use it.
So it falls back on the followed row's grid, and then on the exact box, both of which keep its promise. In a rule it is always exact, or an index would decide who sees what.

## Where the cell is kept

Real columns that the host fills in would have needed no change to views. But logic, edits, imports and migrations all write rows, and clients would have
been sent the columns. So a cell is computed. The layout reads it as columns 125 to 127, whose values are slices of one table of all 65,536 encodings. Replay marks
those columns as changed only when a row leaves its cell, so a step inside a cell wakes no view and refiles nothing.

A stored index names its real columns, with the grid as an attribute. A publish can then build one grid while another is in force, and older readers of a schema pass over it.

## Cost

`./bench views` and `./bench logic` time these, on one core. Each figure is three runs in turn. Both ways make the same deliveries.

| µs | By hand | Grid |
| --- | --- | --- |
| A player's step, with 3,000 viewers and 20,000 monsters | 0.93, 0.93, 0.93 | 1.21, 1.20, 1.21 |
| A tick's row there | 0.38, 0.38, 0.38 | 0.62, 0.61, 0.61 |
| A login there | 18.8, 19.1, 18.6 | 19.2, 19.2, 19.0 |
| A call that takes a step, among 100,000 rows | 1.06, 1.13, 1.13 | 0.94, 1.14, 1.15 |
| The same with a search of radius 16, in cells of 64 with ten rows each | 4.5, 4.6, 4.6 | 3.6, 3.6, 3.6 |
| The same with radius 64 | 13.9, 14.1, 13.8 | 9.7, 9.8, 9.7 |

Views pay for computing a moved row's cells, which the index, replay and the router each do. Logic gains, since one request replaces nine and only the rows inside are decoded.

## What tests found

The random test against a plain scan found that the planner took the type of a cell from the stored columns, and panicked. Reading found that a query with
hundreds of exact boxes would pass the limit on selections once a publish added a grid. So a query's boxes now share 64 cells, and the rest are searched as before.
On a real node, `UPDATE ... WHERE NEAR(..., 0)` changed a whole cell of 25 rows, so edits now refuse `NEAR`.
