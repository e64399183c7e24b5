# An erased disk beat commits that were never recorded

The manual admitted a short window. A model that tested the known bugs found that it stays open in a quiet world, with
`erased-disk-beats-unrecorded-commits`.

**How it showed.** After a rollback, a voter was refilled and served the new history for 5 s. Beside a disk of the erased history and an empty
one, it gave that up: all served the erased gold 666, not the confirmed 100.

**Cause.** A landmark went with the next sync, and a quiet world has none.

**Fix.** A restarted voter takes the commits that the answers name, as far as its log holds them, and syncs them before it joins Raft. So
it knows them by the time that another disk may be lost. An idle log now [syncs its latest commit](old-pair-ignores-the-running-third.md) too.
A sync for each new landmark was [tried earlier](../erased-ids-and-disks.md) and failed the test with 3 s syncs. This one waits for four
syncs' time of rest, and that test passes.

**Cost.** At most one more sync in a restart.

**Test.** `a_voter_that_has_just_been_refilled_knows_what_it_holds_to_be_committed`.
