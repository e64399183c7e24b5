# A query on a table that was about to be published missed a call's events

It has no script. A model that tested the mend of [turning-a-page-freezes-the-players-calls](turning-a-page-freezes-the-players-calls.md) saw it by reading, and a test then showed it.

**How it showed.** A player subscribed to an event table behind slow queries, just before the publish that added it. Its next call ran before the query was answered.

**Cause.** A shard decides whether calls wait for a query when the query arrives, by the event tables of that moment.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Judge the waiting queries again at a publish | A call that is already on its way may run after the publish |
| Wait for every possible source that is no known table | That splits every query into tokens, and a string in a list looks like a source |
| Also wait if an unknown name follows `FROM` or `JOIN` | Chosen |

**What failed.** The first mend took the word after `FROM` in the raw text. A model that tested it put a comment there (`comment-before-a-coming-table-misses-events`).
A text that may have a comment is now split into tokens. I first took every unknown name that the tokens offered, so a string in a list counted too, and calls waited for queries on rows.
The next tester showed that (`comment-in-a-query-freezes-the-players-calls`). An unknown name now counts only after `FROM` or `JOIN`, and `a_call_waits_only_for_a_query_on_events` has such a list.

[A later mend](event-name-in-a-list-freezes-calls.md) took lists out of the tokens' offer altogether.

**What is left.** A new table that is joined by a comma, or that takes the name of a table of rows, is not waited for until the shard has the new schema.

**Cost.** A call also waits for the refusal of a query on a table that does not exist, or that is private.

**Test.** `a_call_waits_for_a_query_on_events_whose_table_is_published_before_its_turn`, which failed without the fix.
