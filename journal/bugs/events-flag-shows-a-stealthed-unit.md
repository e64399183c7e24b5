# The mark on missed events showed a stealthed unit

**Found by** a model that tested what players read.

**How it showed.** A snapshot lost `has_all_events` one commit earlier when a hidden unit was near.

**Cause.** The search for missed events ended at a fixed amount of work, which included the hidden rows that a remainder passes.

**Fix.** For a query on events that reads a table with a remainder, the limit counts the writes of the commits that are passed, in steps of 64.

**Cost.** In a busy world, such a query gets the mark sooner.

**What remained.** Any search in the history also counted the hidden writes that it passed. That has [its own file](mark-on-events-counts-hidden-writes.md).

**Test.** `the_hidden_rows_that_a_rule_scans_do_not_decide_the_mark_on_missed_events` in `engine/views`.
