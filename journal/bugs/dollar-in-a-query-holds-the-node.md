# A `$` in a string held the node

Script: `dollar-in-a-query-holds-the-node`. Found by a model that tested the core.

**How it showed.** An administrator's query over 3,000,000 rows with a `$` in a string held that node's players for 72 to 399 ms.

**Cause.** Any `$` sent a query the way of `$timers`, which is read in one piece.

**Mend.** The tokenizer says whether a name starts with `$`. The wait is now 16 to 38 ms, as with no query. Planning the query first and looking at
the error was considered, and dropped: a publish between two slices could then change the way that it takes.

**Test.** `a_dollar_sign_that_names_no_table_leaves_a_read_in_slices` in `crates/views/tests/all/long_reads.rs`.
