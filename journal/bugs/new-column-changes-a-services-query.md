# A private table's new column changed a service's query

A model that tested [the mend for players' queries](unqualified-name-reaches-another-table.md) found it. It is mended in part.

**How it showed.** A service's subquery wrote a name without its table, and silently read a column that a publish had added.

**Cause.** Only tables that players can read listed their rivals.

**Fix.** A private table lists them too. Players are sent a readable table's list, so its private rival keeps that entry itself. Each publish puts
every entry where it belongs, which also covers a table that is opened or closed.

**Cost.** A service's query of two such tables is refused until it names the column's table. The plan does not ask first.

**Still open.** A column that a7d56ffb added has no rivals. That release noted that a column was added, but not when, so the world cannot tell
which of two came first, or whether the queries were written afterwards. Refusing them all would stop working queries at an upgrade.

**Test.** `a_private_tables_new_column_has_rivals_too` and the two after it. What is open is an expected failure in `known_issues.rs` beside them.
