# The writer scanned for an edit that a node answered by an index

Script: `writer-lacks-the-rule-indexes`, found by a model that tested the mends of edits.

**How it showed.** A `DELETE` by 500 values of a column that only a rule's own index has held up the writer for 0.2 s, and was then refused. The same query took a node 9,042 rows of work.

**Cause.** Edits had moved to the writer, and the indexes that rules need were kept in the views, which the writer lacks.

**Fix.** None of its own. [Keeping those indexes in the tables](rule-index-kills-all-voters.md) gave them to the writer too. The script's edit now commits in 0.02 s.

**Test.** `an_edit_finds_its_rows_by_the_indexes_that_rules_need`. It was written after the mend, and was not run on the code before it.
