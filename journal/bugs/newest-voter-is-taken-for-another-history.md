# The voter with the newest commits was taken for another history

Found by a model that was mending the status of a loss, in 1 of 1,000 seeds of the cluster's series with disks from an earlier absence. It has
not been shown on real processes.

**How it showed.** With seed 640 at commit 6cc210a, the voter that had commits up to entry 248 stopped, and was told to move its data aside. The other two
agreed on an older entry 225, which never committed. An operator who followed that advice would have lost confirmed calls.

The next change to the log moved that seed, and 4,200 others did not meet the bug. So the way there was worked out by hand, and it failed at the first try:

1. The primary appends an entry while it cannot reach its partner. The voter that is out restarts, and copies it.
2. The primary goes back to a disk without the entry. Its restart needs only the partner, and the two commit in a new term.
3. The primary goes back to its disk with the entry, and the partner restarts.

**Cause.** The search for a fork took an entry that two voters hold in its own term for committed. That is so only while every restart and every election
has to ask one of the two. A copy on a voter that is out is asked by nobody.

**Options.**

| Option | Why not, or why |
| --- | --- |
| Drop the rule | No confirmed call needs it, since a term's first commit is on record before any call of that term. But an erased disk would then beat a first entry that edges may hold. |
| Keep the ban unless one of the two refuses the other | By argument that is exact. But the argument is long, and a slip in it would again ban the only good disk. |
| Ban only on a recorded commit, and otherwise ask | Chosen. |

**Fix.** The shared entry bans the best log only if that log also lacks a commit that one of the two has recorded, which proves two histories. Without
that proof the entry is ignored if one of the two refuses the other, as their answers already say. If neither does, the voters wait for an operator, and name
the disk that was put back last. That advice is right whichever story is true.

**Cost.** None: where the voters now wait, they waited before for the banned disk to be emptied. No message changes.

**Tests.** `an_entry_that_a_voter_copied_while_it_was_out_does_not_pass_for_a_commit` takes the steps above, and
`an_entry_that_two_hold_but_never_committed_bans_nobody` has the disks of seed 640 in small. Both failed before. Two more in `fork.rs` hold what is left of the rule.
With only this change applied to commit 6cc210a, seed 640 passes too.
