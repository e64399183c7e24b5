# Voters that had pruned their logs did not report an erased history

Found by a model that tested rollbacks on real processes.

**How it showed.** All three disks went back while two edges were paused. The voters handed over three times and purged. When the edges woke, they loaded a
checkpoint and served. No voter's log or status named the lost entries, though the manual says that they do.

**Cause.** The report went by `Store::is_contradicted_by`, which looks at the log and the last commit. The edges' entries lay before the log, and in an earlier term than that commit.

**Fix.** It goes by the landmarks, which reach back a million terms. They are searched by halves, since each answer of a voter is looked at.
Widening `is_contradicted_by` itself was not tried: it also decides who waits, and a voter's log is guarded by [a proof](../burden-of-proof.md) already.

**A wrong guess.** I expected every voter to report. An edge can leave its history at the first answer, and in one run the third voter never heard it.

**Test.** `the_voters_tell_of_an_edges_erased_entries_though_they_have_pruned_past_them`.
