# After a pause, a voter called the others silent for good

A model that tested replication and storage paused a standby for 6 s. Long after, `status` still called both other voters silent.

**Cause.** The time of a ping was noted by the replica's clock, which leaves pauses out, and compared with the machine's.

**Fix.** It is noted by the machine's clock. No other moment leaves the replica in its status.

**Test.** `a_voter_that_was_paused_does_not_call_the_others_silent`.
