# A search by the index omitted converted rows

**Found by** the model that made filtered reads equal the full feed.

**How it showed.** The search showed a publish without the rows that it had converted. If the conversion gave a row another key, the search went on with whichever row had the old key.

**Cause.** The index has no rows for a table that a publish rewrote.

**Fix.** For such a publish, the search replays the log from the last image before it, with the code that a feed uses, and then goes on by the index. It does so only if it shows one of those tables, or follows one of their rows.
The first version forgot tables whose columns were only renamed, which a comparison with the feed showed at once.
Replaying the whole range was simpler, but would take hours for a month's search. Indexing the rows would not mend the archives that exist.

**Cost.** One image and at most one interval of log for each such publish.

**Tests.** `a_search_of_the_index_lists_the_rows_that_a_publish_converted` and `a_search_of_an_archives_index_follows_converted_rows_and_keys_as_the_feed_does`. The random test of searches no longer excuses the index.
