# Two healthy voters refused each other

Found by a model that tested the voters, with `pair-stays-apart`.

**How it showed.** Voter 3 was out. Voter 2 was down for 35 s, during which voter 3 came back and went again. When voter 2 returned, nothing committed.

**Cause.** Voters 1 and 3 both found voter 2 silent, and began to put it out. They could never finish, since voter 1 refused voter 3. And only voter 3's word could undo the first step.

**Fix.** A voter neither finds a third silent for a partner that it refuses, nor tells it so. Not beginning is always safe. Letting voter 1 undo the step by itself was
not built: with old disks about, it cannot know what voter 3 has recorded.

**Left.** Disks on which this has already happened still wait for voter 3, or for its removal.

**Cost.** None. **Test.** `a_voter_that_is_out_does_not_help_to_put_out_one_of_the_pair`, which failed before.
