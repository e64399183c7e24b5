# 700 conditions on fields froze a node

**Found by** a model that tested queries and views.

**How it showed.** One query with an `OR`, 30 keys and 704 comparisons of fields held every other player's outcomes for 8 to 12 s.

**Cause.** Pruning compared selections in pairs, and their tests in pairs, down to the types of their columns. Nothing counted that. Likewise each
value of a list was tried against each test of its fields for free.

**Fix.** Pruning only saves work, so it is skipped past 256 conditions. Trying listed values now counts toward a binding's steps.

**Test.** `selections_with_many_tests_are_not_compared_in_pairs` and `listed_values_are_not_tried_against_every_test_of_their_fields_for_free` in
`engine/views/tests/query_memory.rs`.
