# A summary sorted by another column

**Found by** a model that read the code of summaries.

**How it showed.** `SELECT level FROM hero GROUP BY level ORDER BY stats.level` was answered, and sorted by `level`. So was `ORDER BY other.level`, which names nothing,
and `ORDER BY MAX(Level)` in a table that has both `level` and `Level`.

**Cause.** A summary passed its selected and grouped columns to a plain query, which checked them. Those in `ORDER BY` were only compared with the selected ones, by their last names in lower case.

**Fix.** The plain query selects those too, and they are matched by their positions in its answer. The comparison of names is gone, also from the check for a column that is selected twice.
No other clause or statement had one: edits take a single name, and plain queries resolve every name in `parse/scope.rs`.

**Not chosen.** Comparing the first name with the table's alias would have been a second resolver, and would have missed the case of the letters.

**Test.** `a_name_means_the_same_in_every_clause_of_a_summary` in `engine/views`. It failed before.
