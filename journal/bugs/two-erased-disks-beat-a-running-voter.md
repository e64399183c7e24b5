# Two erased disks beat a running voter

Script: `two-erased-disks-beat-a-running-voter`. Found by a model that tested the core.

**How it showed.** After a rollback of all disks, gold 100 was confirmed. Two voters then restarted on their disks of the erased history. They served
gold 666, and the third, which ran on with the only copy of the new calls, was told to move its data aside. If its log was the best, nothing served, but the advice was the same.

**Cause.** Between two histories the rule first counted disks, and only then asked which voter was running. Two voters that had the third out did not even
look at its answer, unless its log ended later than theirs.

| Option | Why not, or why |
| --- | --- |
| Ask for a running voter first, and otherwise count disks | An operator who sees the two wait may well restart the third. That would have lost its calls in silence, or banned its disk for good. |
| Tell the histories apart by the time of their last commits | Only reasoned about. Answers carry no time, and it would trust clocks with confirmed calls. |
| Never count disks | Chosen. Two current disks and an erased one look just like two erased ones and a current one. |

**Fix.** `Fork::find` sorts the voters into the two histories, and one history wins only if it alone has a running voter. Even then two disks are not
banned for one, since a pair that went on without the third has confirmed calls too. A pair uses the full rule if both lack a commit in the third's answer. Wherever one voter is named as foreign,
the words say that it may have the only copy of its calls, and that moving it aside gives them up.

**What failed.** I took a running voter to stay one. But an erased disk that has seen more restarts knows of later runs in the other seats, which sends those voters back to
the restart rule. With the first version, one such disk stopped a healthy world, where the count of disks had hidden this. A voter now remembers that its run has passed the rule. Its
answers do not say so, which would take a new message: the others then wait for it, or for an operator.

**Cost.** If one erased disk returns while both other voters restart too, all three wait for an operator. Before, the two went on if theirs was the best log, and otherwise waited as well.

**Left.** Two erased disks that are over 32 terms ahead may not show that they lack the third's commits. They look like a pair that a cut-off voter has long been away from. That was [since mended](histories-were-compared-over-32-terms.md).

**Tests.** `two_erased_disks_do_not_outvote_a_running_voter`, `two_erased_disks_do_not_outvote_a_voter_that_was_only_restarted` and
`two_erased_disks_that_have_the_third_voter_out_listen_to_it` failed before. `a_disk_of_an_erased_history_with_more_restarts_does_not_stop_the_running_voters` failed with the first version.
Four tests in `rollbacks.rs` and two in `fork.rs` had required that two restarted disks win. Those in `rollbacks.rs` now require the wait, and run with a voter left running as well; those in `fork.rs` have a running voter.
