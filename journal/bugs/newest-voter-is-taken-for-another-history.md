# The voter with the newest commits is taken for another history

**Open.** Found by a model that was mending the status of a loss, in 1 of 1,000 seeds of the cluster's series with disks from an earlier absence. It has
not been shown on real processes, nor tried on bb8e745.

**How it shows.** With seed 640 at commit 6cc210a, the voter that has commits up to entry 248 stops, and is told to move its data aside. The other two agree on an older entry
225, which never committed. An operator who follows that advice loses confirmed calls.

**Cause.** `lacks_shared` in `crates/cluster/src/voter/fork.rs` takes an entry that two voters hold in its own term for committed; a print in that run shows it
deciding. That is false if one of them was out, which is the likely way there.

**Tried.** Nothing yet. Weakening that rule could hide a rollback, so it needs the absences that each disk knows of.

**Test.** The next change to the log moved the seed, and 4,200 others did not meet the bug. So `an_entry_that_two_hold_but_never_committed_bans_nobody`
gives the rule that run's three disks in small, and is expected to fail.
