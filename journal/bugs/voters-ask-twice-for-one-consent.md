# The voters asked twice for one consent

**Found by** the simulator's seed 27040337, and [traced](rare-seeds-traced.md#the-second-consent) by a model, which left it as a known issue.

**Cause.** One voter recorded the loss of an edge's commit, and never heard of the consent. The new history began in a lower term than that commit's, so the record still pointed past the best log. With one more empty disk, that made two losses.

**Fix.** The voter at which the loss is accepted first moves to a later term than the lost commit's. Every entry of the new history then lies past the record.
Storing the consent would have needed a new field and a rule for when it lapses. Dropping a record that the best log contradicts would also have dropped it when the best log is the erased one.

**Cost.** An edge of the erased history now always stops after a consent, where it sometimes loaded the new world by itself. `an_edge_does_not_wait_for_erased_commits_that_it_had_heard_of` therefore got runs without a consent, which still reach that load. A consent to a loss of unknown extent moves no term.

**Test.** `voters_ask_only_once_for_consent_to_a_loss`, which was expected to fail.
