# A resumed client passed its limit on rows

**Found by** a model that tested the admitted bugs at a7d56ffb.

**How it showed.** By reconnecting between subscriptions, a player held 800,000 rows where 300,000 are allowed. Whether it was refused depended on what others watched.

**Cause.** A resume reads no rows, and a topic without a count counted as empty. The random test had stopped drawing this limit after it failed.

**Fix.** Such topics are counted at the client's next change or move, unless their tables are too small to matter. A read in slices now counts all of a topic's rows, as a read at once does.

**Cost.** One read of a large table's topics after a resume. **What remains.** Until then, commits can grow one of them past 500,000 rows unnoticed.

**Test.** `the_rows_that_a_client_resumed_with_count_toward_its_limit` in `engine/views`. `what_others_watch_changes_no_row_or_refusal` draws the limit again.
