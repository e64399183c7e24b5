# A voter that was still loading won, and held the world up

A lead from a model that read the voters' code. It has no script.

**How it showed.** In a test, a standby restarts and takes long to load its checkpoint. It passes the restart rule meanwhile, and takes part in commits. When the primary dies it has the longest log, and wins.
Nobody led, though the third voter had its state loaded.

**Cause.** A winner leads only once its own state has all earlier terms, and the replica never gave the role away for that. Nor could it tell a standby that is ready from one that is loading too: a standby
called itself fit only while it served, and none serves for long without a primary that leads.

**Fix.** Under a primary that does not lead, a standby is fit once it has released that term's first commit. A winner that is still loading its image, or the log that its restart checked, hands over to a fit standby
200 ms after its election. A fit standby leads at once, so voters that all load do not pass the role around.

Keeping such a voter from standing was not tried, since it may have the only whole log.

**Cost.** One more election. **Test.** `a_winner_that_is_still_loading_its_checkpoint_hands_over`, which failed before.
