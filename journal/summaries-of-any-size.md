# Summing a table of any size

A summary was folded from the answer to a plain query, which holds 16 MiB. At 20 million rows `COUNT(*)` worked for about 15 s on a busy machine, and was then refused.

| Option | Against it |
| --- | --- |
| Fold inside the read in slices | That read may meet a row twice, and tells so by keeping every key. It also fails once it outlasts the history, which is seconds in a busy world. |
| Keep sums up to date in each commit | Every write would pay, and `MIN` cannot take a row back. |
| **Copy the table's rows out as a checkpoint does** | It uses no index, and cannot try a subquery at its offset. |

Only the last was built. It meets each row once, needs no history, and leaves the condition and the fold to other threads. 20 million rows took 2.4 s, in which
no call waited over 7 ms.

Only administrators get it, since it passes hidden rows. The plain query goes first, for 200 ms, so a summary that an index narrows stays quick. Asking the
planner instead would miss an index that leads to most of the table.
