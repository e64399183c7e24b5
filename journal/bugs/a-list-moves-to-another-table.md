# A list that moves to another table panics the views

**Found by** the test of equal work, once in about 56,000 seeds, before any release.

A list's query was replaced by one on another table, whose chosen columns had the same names and types. The shapes were equal, so the old rows stayed in the cache, and the two
queries were compared. That tried one table's conditions on the other's rows.

**Cause.** A shape had always meant a table, and the comparison went by shape alone. The first mend made it go by both.

That left each SDK to agree with the node on whether two tables' columns are the same, and TypeScript ignores defaults and the names of types. So a list's shape now names its table, and the first mend is gone.
The Rust client also reported an update of every unchanged row when a list changed its table or its order, since its rows were equal only if their whole shapes were.

**Test.** `a_list_moves_to_another_table_with_the_same_columns`, in the views' `lists.rs`, and the conformance scenario `10-lists`.
