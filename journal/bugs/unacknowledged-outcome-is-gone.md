# A saved outcome went without an acknowledgement

Found by a model that tested what the known issues and the journal admitted.

**How it showed.** An unlabelled purchase was saved just after it was sent. After 300 steps and no `acknowledge()`, its save reported it as unknown.

**Cause.** All three SDKs counted only a save from before the sending, so that moves caught in a save would need no acknowledgement.

**Fix.** Any save counts, by [one rule](../who-releases-an-outcome.md). A bound on bytes would only have moved the loss.

**Cost.** A game that saves often and never acknowledges now waits at the documented 256.

**Test.** `a_call_that_was_on_its_way_at_a_save_keeps_its_outcome_until_an_acknowledgement`, and the same in TypeScript and C#. They replace tests that required
the loss.
