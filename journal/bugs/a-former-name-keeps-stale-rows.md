# A query that used a former name kept stale rows through a publish

**Found by** a model that tested views and queries.

**How it showed.** One publish renamed a column, and a later one reordered its enum. A shipped client, whose query tested the column by its former name, was sent nothing. Its cache kept a row that no longer matched, and a count was 3 where a one-off query gave 2.

**Cause.** A publish decided whom it concerned by looking for the changed columns' present names among the words of each query and rule.

**Fix.** The search for words is gone. The one function that resolves a name now records the column that it found, and the plan keeps those with its rules' columns, and whether it uses `*` or `NEAR`. A publish compares positions.
Names are still compared for one purpose: a query is planned again from its text, so a new column that has either name of a column which the query reads could take its place.

Recording at resolution, and not from the finished plan, also covers a condition that was decided while planning, such as one on a dropped variant.
Planning every text again and comparing the two plans would need no names at all, but a node may have tens of thousands of texts, and all its players would wait for that. It was not built.

**Cost.** Each plan counts about 350 bytes more.

**Test.** `a_cache_is_that_of_a_fresh_node_whatever_names_its_query_has_for_the_columns` in `engine/views` plays random renames, conversions, widenings, grids, and added and dropped columns, and compares each cache with that of a node which has just started.
