# A snapshot comes later than the limit on missed events should allow (open)

**Found by** a new test. A model that checked changed tests had seen that none bounded the search's [first second](mark-on-events-counts-hidden-writes.md).

**How it shows.** 100 queries with `NOT EXISTS` over a ruled table search one commit of 600,000 hidden events. The snapshot comes after 1.22 s of work, where 1.03 s is the bound. Without the subquery, the bound holds.

**Cause.** Not traced.

**What failed.** Such a search counts a commit's writes only once it has passed it. Counting the commit under way too changed nothing, and was undone.

**Tests.** In `engine/views`, `the_search_for_missed_events_takes_a_second_at_most_in_short_slices` passes, and `a_search_under_a_subquery_takes_a_second_at_most_too` is expected to fail.
