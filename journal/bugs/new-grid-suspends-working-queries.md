# A new grid suspended queries that had worked

**Found by** a model that tested the views of 0.4.0.

**How it showed.** A publish only added a grid of size 4. Three clients' queries were suspended for good: a box with a subquery on 100 keys, `NEAR` with 100 owners, and 169 boxes of one client. A new hash index on two integers did the same.

**Cause.** A range became a list of cells whenever those were few by themselves. They were then multiplied by the query's other lists and followed rows, and counted toward the limits on a query's and a client's keys.
The same mistake was in joins. An index on a joined column turns a list of values into a filter for each of the joined table's keys, which are multiplied too.

**Fix.** A binding has a *grain*. A coarse one keeps ranges as ranges, also in rules, and makes one test of a joined table's list. A query that is too large in the fine grain is bound again in the coarse one.
If a client's queries are too many together, the one with most topics is bound coarsely, and so on until they fit.

Under a rule, both decisions go by the worst case that the limits already count, so no hidden row has a say. A query that has made room stays coarse for as long as its connection lasts.
Otherwise a client that had been left behind could get its rows in another order than one that had not, and hidden rows can decide who is left behind.

| Not chosen | Why |
| --- | --- |
| Count a box's cells as one key | The limits bound real memory, and a client could then hold 64 times as much. |
| Refuse or warn at the publish | The writer does not know the clients' queries. |
| Bind all of a client's queries coarsely | Its one view that follows a row would lose its shared cells for the sake of others. |

**Cost.** A query that is too large in both grains is bound twice before it is refused. Some that were refused are now served, without their index.

**Under a rule.** A joined table's list at first stayed a list of keys if that table had a rule, since a rule's own keys must not become tests. Now only the columns by which the rule picks its rows are spared.
With every binding forced to be coarse, the random tests of equal work and of two worlds still passed.

**What remains.** The numbers still multiply if the list is on such a column, and the last test in `new_indexes.rs` is expected to fail. By reading, they also do if the joined table's filters come from many followed rows.

**Tests.** `new_indexes.rs`, and `no_grid_takes_a_client_past_its_limit_on_keys` among the random worlds, both in `engine/views`.
