# A list that moves to another table panics the views

**Found by** the test of equal work, once in about 56,000 seeds, before any release.

A list's query was replaced by one on another table, whose chosen columns had the same names and types. The shapes were equal, so the old rows stayed in the cache, and the two
queries were compared. That tried one table's conditions on the other's rows.

**Cause.** A shape had always meant a table, and the comparison went by shape alone. Now it goes by both.

**Test.** `a_list_moves_to_another_table_with_the_same_columns`, in the views' `lists.rs`.
