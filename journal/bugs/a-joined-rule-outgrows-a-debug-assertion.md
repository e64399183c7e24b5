# A joined table's rule outgrows a debug assertion

Found by a model that tested the views. It gave every run of `reads_in_slices_equal_sqlite_while_commits_go_on` a history of under 12,000 bytes, and paced half of them.
For that it drew `history_bytes_max: run.rng.usize(..12_000)` and `paced: run.rng.bool()` after `brief_work`. Seed 1318 then failed.

**Cause.** `select_hidden` asserts, in debug builds, that a selection takes at most twice the memory that was paid for. The price leaves out what rules add, and the assertion allows only for the step's own rule.
Here the rule of a joined table added tests to each of eight negated semi-joins, which made 4,722 bytes against a bound of 4,192. The history has no part in it.

**Fix.** The assertion now allows for the permits of joined tables, as it does for the step's own. The price is unchanged, since raising it would refuse queries that work.
The node's [share for subscriptions](allowed-subscriptions-kill-a-node.md) counts each selection's real size.

**Test.** `a_query_may_join_many_times_to_a_table_whose_rule_lists_values` in `engine/views`.
