# A private table's new column changed a service's query

A model that tested [the mend for players' queries](unqualified-name-reaches-another-table.md) found it. It is mended in part.

**How it showed.** A service's subquery wrote a name without its table, and silently read a column that a publish had added.

**Cause.** Only tables that players can read listed their rivals.

**Fix.** A private table lists them too. A readable table still lists no private one, since players are sent its list.

**Test.** `a_private_tables_new_column_has_rivals_too`, and an expected failure beside it.
