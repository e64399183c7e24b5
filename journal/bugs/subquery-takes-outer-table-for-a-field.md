# A subquery took the outer table for a field

**Found by** a model that tested queries and views.

**How it showed.** `share` has a struct column `item`. In a rule of the table `item`, `:viewer IN (SELECT s.who FROM share s WHERE s.item.id = item.id)` showed every item to anyone with one share.

**Cause.** A subquery after `IN` or `NOT EXISTS` knew nothing of the tables around it, so `item.id` fell back to the share's own field.

**Fix.** Its scope now has the aliases that it cannot name, at any depth, and refuses a name that could be one of them. A stored rule with such a name closes its table until a publish mends it, which the changelog says.

**Test.** views `an_outer_tables_name_is_not_taken_for_a_column_of_the_subquery`.
