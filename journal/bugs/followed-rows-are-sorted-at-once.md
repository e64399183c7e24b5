# The rows that a query follows were sorted at once

Found by a model that tested [the one way to read](../one-way-to-read.md), with the thread's CPU clock around each slice of a release build on a busy machine.

**How it showed.** On 200,000 rows, `SELECT * FROM item WHERE score NOT IN (SELECT score FROM item)` held the thread for 153 ms, or 250 as a subscription, before it was refused.
A join that came to eight values held it for 192 ms. Any player could repeat that without a pause.

**Cause.** The search for followed rows went in slices, but the binding then sorted them all in one step, to keep one for each set of values.

**Fix.** They are now sifted in slices, and packed into one buffer. The binding sorts only rows that are not yet in order, and refuses too many values before it tries any.
The longest slices of the one-off query and of the join are now 4 and 12 ms. Refusing by the number of rows would have been simpler, but would refuse the join.

**Cost.** A query that follows the same rows for two sets of columns searches twice. The sum of what several long searches follow counts only the rows that are kept.

**Still over 2 ms** in the same trial: one row's 25,000 partners (6 ms), and copying an answer of 15 MB (9 ms). Binding tens of thousands of distinct values is also one step.
Slices of 9 to 28 ms also came in some runs and not in others, in commits too. Their cause was not traced.

**Test.** `very_many_followed_rows_are_sorted_in_short_slices`, in the views' `bounds.rs`.
