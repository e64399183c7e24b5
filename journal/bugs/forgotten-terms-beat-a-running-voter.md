# Two disks that had forgotten terms beat a running voter

Left open by the model that [made voters keep all terms](histories-were-compared-over-32-terms.md). Another model showed it on real processes.

**How it showed.** Release bb8e745 went through 40 terms and pruned. All disks went back to a snapshot, were upgraded, and confirmed gold 100. Then two disks of the erased history came back, and all three voters served 666.

**Cause.** Their landmarks began after the third voter's last commit, so nothing contradicted it. A voter that has long been away sees the same, and must take their log.

| Option | Why not, or why |
| --- | --- |
| A running voter refuses any log that it cannot compare | Built. It mends this, but a voter that was only cut off for 40 terms then stops the world when the others restart. |
| Compare the 1,024 terms in the world's state | Not built. It would also help a voter that has restarted. But voters would have to load the world before they answer, and the list lacks a term whose primary fell before its first record, which would pass for a foreign one. |
| Ask whether their disks knew this run | Chosen. |

**Fix.** A voter passes the restart rule with the answers of voters that know its run, and each later term takes a vote of one of them. So a disk whose terms all lie beyond its log, and which knew another run of it, is of another history.
A disk hears of the present run with the first message, so its voter reports what it knew at the start, in each query and answer. The running voter judges, remembers that disk's oldest term, and names it in its own answers. So the verdict
outlasts a restart of the other two, and also holds if their disks send it back to the restart rule.

**Looking for false verdicts.** I let every node keep one term only, and made a verdict panic. The cluster's tests with random faults had none. Of 4,000 simulator seeds one had one, after a rollback.

**Cost.** One byte in a query and two in an answer, and about 50 more from a disk that has forgotten terms. No format changes, and bb8e745 ignores those bytes. I can think of one needless wait: a voter is paused, another process takes its seat,
bb8e745 goes through 32 terms and is upgraded, that process ends, and the paused one resumes.

**Left.** The third voter has restarted too, or one of them still runs bb8e745. `two_disks_of_a_release_that_kept_32_terms_do_not_outvote_a_restarted_voter` is expected to fail. Only the list in the world's state could mend that, and it [since has](forgotten-terms-beat-a-restarted-voter.md), within its limits.

**Tests.** `two_erased_disks_that_have_forgotten_terms_do_not_outvote_a_running_voter` and `a_running_voter_keeps_its_commits_if_two_that_have_forgotten_terms_went_on_without_it` fail without the fix.
`a_voter_that_is_merely_behind_two_that_have_forgotten_terms_catches_up_by_itself` fails with the first option. On real processes the first case now waits, and has gold 100 once the right disks are back. A voter that was paused
while two of bb8e745 went through 40 terms caught up unasked, whether they were then upgraded together or one by one.

## In 0.2.0

This proof is deleted, and the loss that it left is closed: [the best log now has the burden of proof](../burden-of-proof.md).
