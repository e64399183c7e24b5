# A new column changed an older client's query

Script: `new-column-changes-an-older-clients-query`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** `member` gained `id`. A shipped subquery's `guild = id` then meant `member.id`, and lost its row with no error.

**Cause.** A query is text, which the world reads in its present schema. A name without a table belongs to the nearest table that has it.

**Fix.** The plan asks for `clients:` when a readable table gains or loses a column whose name another readable table has. Preferring the
older column would misread newer clients' queries, and refusing names without tables would break ordinary ones. Both were only reasoned
about.

**Cost.** The world does not know the game's queries, so it also asks where none is affected. After consent, such a query still changes its
meaning.

**Test.** `older_clients::a_column_that_hides_or_uncovers_another_tables_needs_consent` in `engine/logic/tests/all`.
