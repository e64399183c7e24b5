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
The next test showed that (`comment-in-a-query-freezes-the-players-calls`). An unknown name now counts only after `FROM` or `JOIN`, and `a_call_waits_only_for_a_query_on_events` has such a list.

[A later mend](event-name-in-a-list-freezes-calls.md) took lists out of the tokens' offer altogether.

**Commas, and large changes.** A new table that was joined by a comma was still not waited for, and nor was one behind a comment in a change of over 16 KiB. The quick look at the text now
follows the list of tables, from `FROM` to `WHERE` or `BY`. An unknown name after a comma counts there, and so does any comment.

**A name that changes its kind.** A publish can drop a table of rows and give its name to a table of events. A query that a node reads before it has that publish is, to that node, a query on
rows, and calls pass it. No node can know better: the publish may not even have been sent when the call is passed on, and may still commit before it. Only holding every call behind every query
would cover that, which is [the freeze](turning-a-page-freezes-the-players-calls.md) that this rule ended. A client that has the new schema is safe, since its node had it first.

**Cost.** A call also waits for the refusal of a query on a table that does not exist, or that is private.

**Test.** `a_call_waits_for_a_query_on_events_whose_table_is_published_before_its_turn`, which failed without the fix.
