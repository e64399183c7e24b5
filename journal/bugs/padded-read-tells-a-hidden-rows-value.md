# A padded read told a hidden row's value

Found by a model that tested reads and moves. Its script was lost, so the model that mended it wrote another, and found two more signs on the way.

**How it showed.** A player pads a read with hidden rows up to an exact limit of work, and adds a condition that one more hidden row may meet. That row then
decides which way the read is done, and the ways could be told apart without a clock. Each of these gave the exact value, out of 250, on the real program.

| Sign | Limit | Padding | Reads |
| --- | --- | --- | --- |
| A one-off answer is older than the cache, under a load that disturbs it | 400,000, for a hurried read | 201,524 rows | 86 |
| The order of a one-off answer, on an idle node | 20,000, for a brief read | 19,945 rows | 24 |
| The order of a subscription's rows, on an idle node | the same | 19,906 rows | 24 |

The first came with [the mend of reads that never ended](reads-begin-again-for-ever.md). The others are older: a brief read sorted rows by their bytes, and slices by their keys.
The two agree where the key is a table's first column, as it is in most tests. That mend also brought a refusal for following over 48 MiB, which only a read in the past could get.

**The fix.** A player's one-off query that reads a table with a rule has one way now. It is read as of the offset of its first try, in steps, of which the first
millisecond's are taken at once. It has no shadow and no scouts, and no commit disturbs it. The 48 MiB count the visible rows that it follows however they were found, and
each search of a rule by itself. `EXPLAIN` runs the same code. A change of queries that is read at once is sorted as slices sort it, if the client has or asks for a query with a rule.

**What was tried, or thought through.**

- Keeping the brief way, at the same offset and with the same order. Every later difference between the two would be a leak again.
- Refusing a read whose history is gone three times. Seed 911337 of the simulator, with a history of 512 bytes, then refused a good query, once in 2,000 seeds. The third try is now hurried.
  What is left of it after that races the history in real time, so that limit decides nothing by itself.
- Counting all of its work as uncharged. One hidden row then showed in its player's wait, as 55 rows against 54, which a test caught. The charge covers that again.
- In the past, each look-up of a partner passes all its later changes, so a join to busy rows grew slower the longer it ran: 7.6 s for 280,000 rows, where it had taken 2.5 s.
  A pass now remembers up to 1,024 outcomes from step to step, and it takes 4.0 s. `a_read_in_the_past_passes_a_partners_later_changes_once` shows it.
- The first script for the offset found the limit but not the value, since slices take 79 rows at a step. It now passes the hidden row 100 times.

**Cost.** Such an answer is often older than the client's cache if it took over 1 ms. A query that outlasts 128 MiB of commits three times is refused, where it
was answered if no commit disturbed it. It takes two to three times the work: 140 rows for 58 to return 20 by a key, and 614,000 for 211,000 to return 100,000.

**What still shows.** Time: a read of over 1 ms waits for its player's reserve, and one of over 2 million rows for its share. Both limits are exact.
Commits are a clock too: an answer that takes one more slice is more likely to arrive after a later transaction. The script did not get the value in that way.
But it got the value from the old offset in only one of two runs on a busy machine, so the tests are the better evidence.

**Tests.** In the views' `long_reads.rs`: `hidden_rows_change_nothing_that_a_one_off_answer_shows`, `hidden_rows_do_not_decide_whether_a_query_follows_too_many_bytes`,
`the_order_of_a_subscriptions_rows_does_not_show_whether_hidden_rows_made_it_long` and `a_read_that_always_outlasts_its_history_is_hurried_or_refused`.
The comparison with SQLite now covers this way in all its worlds, and checks each answer at the offset that it names.
