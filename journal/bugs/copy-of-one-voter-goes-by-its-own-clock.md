# A copy of a world of one voter went by its own clock

**Found by** a model that tested the voters on real processes. A copy whose clock was three days ahead refused good tokens.

**Cause.** It wanted two clocks to agree, as in a world of three voters, and had only its own and the voter's.

**Fix.** It goes by the voter's clock, as an edge does. That costs nothing.

**Test.** `a_copy_of_a_world_of_one_voter_goes_by_that_voters_clock`.
