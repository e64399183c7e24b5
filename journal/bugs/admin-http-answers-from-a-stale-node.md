# A node that was behind denied an administrator what was confirmed

Found by a model that tested the clients and connectors.

**How it showed.** An edge was 300 ms behind. With an administrator's token, it called a confirmed request `pending`, 5 times of 5. Just after a publish it answered a call of the new
module with `unknown_call`, which says not to retry. Players got fresh answers.

**Cause.** A player's request opens its session again, which is a commit. An administrator's session is kept open, and only queries, edits and the schema waited for the node to catch up.

**Fix.** A look-up that finds no outcome, and a call without an ID that the schema would turn away, first wait as a query does and then look again. Waiting before every request would have cost
each of a back end's calls a second commit, though only a denial can be stale.

**Cost.** Such a denial takes a commit's time, and is `unavailable` while there is no primary.

**Test.** `a_node_that_is_behind_denies_no_outcome_or_call_that_was_confirmed`, in `crates/cli/tests/all/reads.rs`, failed before.
