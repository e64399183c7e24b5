# A failed publish deleted earlier outcomes

Found by a model that tested what the known issues and the journal admitted.

**How it showed.** After a dry run that found a mistake, look-ups of the administrator's earlier HTTP calls gave `gone`.

**Cause.** A failed publish's outcome may name a row, so the node removes it. It did so by acknowledging the whole stream, and so did a purge.

**Fix.** Both use `Discard` for that outcome alone. So a purge now also removes a failed publish behind an SDK's call, which it had to leave before.

**Cost.** None known.

**Test.** `a_failed_publish_takes_no_earlier_outcome_along`, and the writer's test of a purge.
