# A summary of a million busy rows never ended

Found twice, by a model that tested the views (`busy-summary-never-ends`) and by one that tested the data tools (`summary-starts-over-without-end`).

**How it showed.** `SELECT SUM(worth) FROM item WHERE kind IN (1, 2)` on 1,040,000 rows took 2.5 s in a quiet world. With a few inserts, each try got
status 503 after 10 s.

**Cause.** A read noted the number of rows of each topic that it had finished. That count is for the limit of 500,000 rows on subscriptions. The next insert
found it too large and evicted the read, which began again.

**The fix.** Only a subscription's read notes the count. One-off queries and scouts have their own limits, on work and bytes.
[Any other cause of beginning again](reads-begin-again-for-ever.md) was mended apart.

**Cost.** None.

**Test.** `an_answer_may_have_more_rows_under_a_key_than_a_subscription`, in the sessions' `endings.rs`. Its first version failed after the fix as well,
because it did not join an answer that comes in parts.
