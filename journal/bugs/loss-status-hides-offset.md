# After a loss, `status` made the survivor look older than a backup

Found by a model that tested the operator's tools, with `loss-status-hides-offset`.

**How it showed.** The survivor held offset 40,041 and the backup 20,021, but `status` showed offset 0 and "entry 333". Restoring the backup
would have given up 20,020 commits.

**Cause.** A restarted voter applied only its checkpoint until it had joined Raft.

**Fix.** A disk now [records its latest commit](old-pair-ignores-the-running-third.md), so voters that wait for consent apply the log up to
there, and show its offset. They do not if the disks hold two histories. Reading the offset from the last entry would not do, since records
carry none. The figure can lack the last 0.2 s before a crash, and climbs while a long log is applied.

**Test.** `voters_that_wait_for_consent_load_all_that_the_survivor_has_committed`.
