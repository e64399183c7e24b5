# A list of rows made a plan of 72 MiB

**Found by** a model that tested queries and views.

**How it showed.** One player subscribed to `(3, <long sum>) IN ((2,1), ...)`, 6.6 KB of text, a few dozen times. A node of 2 GiB ran out of memory.

**Cause.** The left row is resolved again for each item, and a plan was charged by the length of its text. A test under a counting allocator then showed
the same for a long string in many branches, and for types: each parameter and each named field had its own copy of a column's type.

**Fix.** `PlanBytes` counts each term and each branch as it is made, and refuses a query past 2 MiB. That count is what subscriptions and the cache of
plans are charged. Stored rules are counted but never refused, since they are planned again at each start. Plans share a column's type with its table,
and arithmetic remembers which tables it names. Resolving the row only once was rejected, since it mends one of the four products.

**Test.** `a_plan_takes_about_the_memory_that_it_counts_as` in `engine/views/tests/query_memory.rs`.
