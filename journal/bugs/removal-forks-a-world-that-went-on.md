# `remove-voter` forked a world that had gone on

A model that tested the voters' mends left this as a lead, and another repeated it in the simulated cluster. During a swap, voter 2 and the newcomer were cut off and told to go on without voter 1.
Voter 1 still had the old roster in force, and accepted `remove-voter 2` on the word of the voter that was leaving.

**Cause.** A removal asked only the other voter of the roster in force, which in mid-change may have lost its seat.

**Fix.** Removing a voter that the coming roster keeps also needs a fresh answer from the newcomer, as a restart does. The world could not have committed without the newcomer anyway.

**Test.** `a_voter_that_may_have_gone_on_with_the_newcomer_cannot_be_removed_without_its_word`.
