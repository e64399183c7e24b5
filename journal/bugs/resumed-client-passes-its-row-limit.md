# A resumed client passed its limit on rows

**Found by** a model that tested the admitted bugs at a7d56ffb.

**How it showed.** By reconnecting between subscriptions, a player held 800,000 rows where 300,000 are allowed. Whether it was refused depended on what others watched.

**Cause.** A resume reads no rows, and a topic without a count counted as empty. The random test had stopped drawing this limit after it failed.

**Fix.** Such topics are counted at the client's next change or move, unless their tables are too small to matter. A read in slices now counts all of a topic's rows, as a read at once does.

**Cost.** One read of a large table's topics after a resume.

**A second case**, found by reading: until then, commits could grow such a topic without bound. Now each 1/64 of the limit that it gains has it compared with the size of its key or its table.
If that is past the limit, its holders get a snapshot, which counts it. So it is suspended up to 7,813 rows late. Counting at each resume would make every failover read every view.
The test is `a_query_that_a_client_resumed_with_is_suspended_when_it_outgrows_the_limit`.

**Test.** `the_rows_that_a_client_resumed_with_count_toward_its_limit` in `engine/views`. `what_others_watch_changes_no_row_or_refusal` draws the limit again.
