# A promotion on a full disk ended in doubt

**Found by** a model in an earlier round of tests. It was a known issue.

**How it showed.** The copy with the longest log had a full disk. `promote` timed out, and the promotion took effect whenever there was room. An operator who had promoted another copy meanwhile would have got two worlds.

**Cause.** The copy put the promotion behind writes that were already waiting for room.

**Fix.** A copy whose disk is low and has unsynced changes refuses, and says that nothing was changed. A low disk whose log still has room is promoted as before.

**What is left.** The promotion may itself be the first record that does not fit. And the command still ends in doubt if another of the three new voters is full, since the world then exists and does not serve.

**Test.** `a_copy_that_cannot_record_its_promotion_refuses_it_and_stays_a_copy`.
