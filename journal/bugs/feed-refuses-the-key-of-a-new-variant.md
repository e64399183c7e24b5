# The feed refused the key of a new variant

**Found by** a model that tested the mends of import and the feed. It was a lead from reading, and no run confirmed it.

The mend for renamed keys refused any key that an older schema could not read. No row can have had a new variant, so it is exempt like a wider integer.

**Test.** None yet.
