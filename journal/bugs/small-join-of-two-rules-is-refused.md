# A join of two tables of 30 rows was refused

Script: `small-join-of-two-rules-is-refused`, found by a model that tested the mends of queries.

**How it showed.** Items and offers each had a rule with one `OR` and a look-up. The items on offer by eight sellers were refused as over 400,000 rows of work. The release before had answered.

**Cause.** The [mend of refusals](hidden-row-read-through-refusals.md) began to count a join's searches as they really multiply, which came to dozens here. Each had too high a price. A search with any test paid for 1,024 rows with
all their look-ups, whatever the table's size, to allow for wide rows. And a verdict counted as a test.

**Fix.** A row's width adds to its tests, and not to its look-ups. So only the tests now pay for 1,024 rows, and the look-ups pay for the table's rough size. A verdict reads no column, so it counts in neither the price
nor the work. That is sound since [a wrong key's search is left out](left-channel-suspends-the-chat.md) wherever a right one has no price. The count of searches stays, since counting too few was the leak.

**Cost.** On a small table, a search with a join has less cover for very wide hidden rows: as much as one without a join has. Such joins are still dearer than in the release before.

**Test.** `a_join_of_two_small_tables_with_rules_is_answered`.
