# After a change of indexes, the order of a view's rows told whether its client was left behind

**Found by** the first run of the [cell tables'](../cell-tables.md) random test, whose publishes then avoided indexes.

**Cause.** Indexes decide whether a query comes to cells, to one box or to a semi-join, and cells have an order of their own. A live view kept its old topics and its old plan across such a publish.
One that was left behind was planned again. Hidden writes can decide which of the two happens.

**Fix.** The publish has such a query planned again on every node, as it does when a rule is planned in another way. The client gets no snapshot.

| Which queries | |
| --- | --- |
| All that read the table | An index on `item` would put every player behind for about a second, by estimate |
| Those whose topics come out differently | That takes a binding for each connection, inside the publish's commit |
| Those without rules that have a range on a column of the changed index, or whose joins are planned in another way | Chosen. It follows from the text and the schemas alone |

**A wrong guess.** Comparing the semi-joins of the old plan and the new one was not enough. A plan that was kept across one publish could gain a semi-join at the next, which seed 36 showed. The subqueries' partners are now compared too.

**Left.** A client that is already behind at the publish gets the commits before it in the new order. It can see that it is late anyway, since those come after the new schema.

**Tests.** `cell_tables_change_no_byte_that_a_client_is_sent` now changes indexes at random. It failed at seed 1, and passes 600 seeds. `an_index_has_only_the_queries_planned_again_whose_cells_it_may_change` bounds the cost.
