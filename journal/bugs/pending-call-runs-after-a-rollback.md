# A call that was chosen by erased rows ran

Found by a model that tested the promises about restores and rollbacks.

**How it showed.** A player saw a purchase commit, and made a second call while the nodes were down. A rollback erased the first, and the second ran.

**Cause.** Only sent or saved calls counted as in doubt after `OtherWorld`.

**Fix.** If the client has a cache, all its pending calls are cancelled and finish as unknown, as the guide to recovery says. A client that has only loaded a
save has seen no rows, so its new calls run.

A first version left out calls that the game had cancelled. They got new IDs between calls that kept old ones, and seven of the simulator's fixed seeds saw IDs finish out of order.
Only a call that has no ID yet now ends as `Cancelled`.

**Cost.** Unsent calls also end so after a restore that lost nothing.

**Test.** "a call that was chosen by rows of a lost history does not run", and the tests of [the bug beside it](unknown-comes-before-the-rows.md).
