# A removed voter got a seat again

A model that tested replication and storage ran `remove-voter 3` in a world with a spare, and started that machine again. Within a second it was a voter.

**Cause.** Every listed machine without a seat counted as a spare, and the mark of a removal went when the seat was filled.

**Fix.** In a world with a spare, a seat keeps the numbers of those that were removed from it. Such a machine is no spare, and stops as it does in other worlds.

**Cost.** Earlier releases cannot read a roster with such a list. Other rosters keep their bytes.

**Test.** `a_voter_that_was_removed_never_becomes_the_spare`.
