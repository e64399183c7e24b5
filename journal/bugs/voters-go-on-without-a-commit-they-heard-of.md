# The voters went on without a commit that they had heard of

Found by a model that checked the manual's list of what no node can tell. It has no script, and had been [left open](displaced-holder-is-told-to-empty-its-disk.md) with a test that was expected to fail.

**How it showed.** The primary commits with one standby, and is paused. A twin takes its seat, and that standby's disk goes back. The old primary wakes, and both other voters hear it for a
second before the restarts end. A term still began without its last commit, and nobody was asked.

**Cause.** The restart rule weighs the three disks in the seats, and nothing else that a voter knows. Looking for the same mistake found a case with no twin: a standby whose entries are held up hears of a commit in a heartbeat, both other
disks go back, and it helped them to go on.

**Fix.** `voter/reported_commit.rs`. A voter remembers the latest commit beyond its own log that any process has told it of, in an answer or a heartbeat.

1. It gives no vote to a log that ends before that commit, and takes none for its own. Within the promises no such log can win, so this costs nothing.
2. It passes the word on in its answers, since a twin never hears the process that it has displaced.
3. Once both other holders have answered that they lack the commit, it records a loss on its disk and goes back to the restart rule, where the usual status and `accept-loss` apply. If the twin is stopped
   instead, the old holder takes its seat back, and nothing is lost.

A displaced holder that was turned away before the new history had a commit was still told to empty its disk. It now waits until the voter that turns it away either holds its commits or contradicts them.

An edge has every commit too, and may be the only one left to say so. It names the end of its log when it looks for a source. A voter heeds that only if that log has passed through a term that the voter has been in since it first served. An edge that outlives a
[rollback of all disks](../what-voters-cannot-tell.md) would otherwise stop the voters, or a later election of the new history.

On real processes, the build before served gold 1 where 100 was confirmed, and told the holder to empty its disk. This one waited. It had 100 once the twin was stopped, and went on with 1 after `accept-loss`.

**The earlier objection** was that any stray disk could then stop a restart. So the word carries the landmarks of its history, and is dropped as soon as a voter in a seat shows a commit that is at odds with them.
A stray disk that no commit contradicts does hold commits that the voters have lost.

**Options that I only thought through.**
- Having the twin give the seat back while it is unchecked would need no operator. But it does nothing once the twin has passed the restart rule and only the election is left, nor for the case with no twin.
- Recording a loss as soon as a commit is heard of would send every lagging standby through the restart rule when its primary restarts, and so make it need all three voters.
- A new message would not be read by voters of the last release. The word is the payload of an answer, which they ignore.

**What failed.** The first version broke `voters_wait_for_an_operator_if_a_disk_is_too_many_terms_ahead_to_be_checked`. The operator moved the erased disk aside as told, and the voters then asked for consent to the loss of its commits.
A voter that has found two histories now drops what it has heard, since the operator is being asked already.

At first a voter also ignored edges while it had heard a primary in the last 200 ms. A broken link starts an election sooner than that, and the edge's test failed when another change moved its timing.

The first version also took any answer as proof that its sender lacks the commit. After 4,000 simulator seeds had passed, 8 of 10,600 others failed. In the five that I traced, old messages were being delivered again. A standby that only lagged took
two old answers for a loss and went back to the restart rule, which then needed a voter that was down. An answer now counts only if it echoes a nonce that was drawn after the word came.
`old_answers_do_not_make_a_voter_that_lags_suspect_a_loss` failed before that.

An edge's word was first heeded for any term up to the voter's own. But an election of the new history passes the erased term while the logs still end before it. An edge that had outlived the rollback
then stopped the world, in 2 of 5,000 further seeds. A voter now heeds only terms that it has been in since it first served, which their random bits tell from erased ones.
`an_edge_of_the_erased_history_does_not_hold_up_an_election_of_the_new_one` failed before that.

A model that tested the voters found the same with `erased-edge-stops-a-healthy-world`, and the opposite with `edge-of-a-later-term-is-not-heeded`: a voter that was cut off while the others changed their primary
ignored the edge, and 18 confirmed calls went. An edge now names the landmarks of its log, and is heeded if any of them is in such a term.
`an_edge_is_heeded_though_the_voter_that_was_cut_off_has_not_reached_its_term` failed before. Its first version cut that voter off from the edge too, and in the third seed no word came before the election.

That still missed an edge that had started from an image of a later term, since its landmarks began there. A voter's offer of a checkpoint now names those that lead up to it, in up to about 1 KiB that edges of the last release ignore.
`an_edge_is_heeded_though_it_began_from_an_image_of_a_later_term` failed before. Landmarks reached back 32 terms, so a voter that had missed more heeded no edge, which was [since mended](histories-were-compared-over-32-terms.md).

**Left.** Word that first comes after a primary was elected is too late, and the holder then stops as a disk of another history. Word is kept in memory until step 3.

**Cost.** A query to both other voters when a voter that lags loses its primary, and for each question from a process with another disk than the holder's, and up to about 1 KiB in the answers of a voter that lags.

**Tests.** In `twins.rs`, `a_displaced_holder_that_is_heard_before_the_restarts_end_loses_no_commit`, `one_voter_that_hears_a_displaced_holder_is_enough` and
`the_voters_go_on_without_a_displaced_holders_commit_once_an_operator_consents`. In `losses.rs`, `a_voter_that_has_only_heard_of_a_commit_keeps_two_old_disks_from_going_on` and
`an_edge_with_a_commit_keeps_two_old_disks_and_a_voter_that_was_cut_off_from_going_on`. All five failed before.
`a_displaced_holder_is_never_told_to_empty_the_only_copy_of_a_commit` wakes the holder at 140 moments around the election.

## In 0.2.0

Word that comes after the world has gone on is logged, and kept in the voter's status. It cannot be waited for: at the election, a node that nobody can reach looks like
one that does not exist. Stopping afterwards would save no call, and would let any stray edge stop a healthy world. A voter that restarts before step 3 forgets the word,
but the edge or holder that gave it tells it again. If that one is gone too, no node knows.
