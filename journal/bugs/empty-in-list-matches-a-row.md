# `IN` with no values matched a row

Found by a model that tested the mends of the SDKs, with `empty-in-list-matches-a-row`.

**How it showed.** After `Vec<u8>` became `Vec<u16>`, `items IN (:xs)` with an empty `xs` gave the rows whose `items` was empty, and `NOT IN` left them out. With any values it was refused.

**Cause.** On a column of lists a parameter was always one value. Release bb8e745 has the same rule.

| Option | Trouble |
| --- | --- |
| Always take a list for several values | `IN (:a, :b)` on such a column would be refused, or lose an empty `a`. Not built |
| Refuse the empty list, which has both readings | A game's list of things to watch is often empty. Not built |
| A parameter that is alone holds several values, if each of its items is one | Built |

**Cost.** `IN (:a)` no longer finds an empty list by an empty `a`, and likewise for a list that holds only empty lists. `= :a` does.
The log holds a statement's rows and not its text, so replay is as it was.

**Test.** `a_parameter_alone_in_a_list_holds_the_values_of_a_column_of_lists`.
