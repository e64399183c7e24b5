# Voters that had all restarted ignored an edge beside a lost disk

Found by a model that tested the operator's tools, with `restarted-survivor-ignores-the-edge` (3 of 3 runs).

**How it showed.** One voter was stopped, and the other two confirmed ten more calls. One of those lost its disk, and the other went back to a snapshot. An edge held the calls and told the voters so.
They went on without `accept-loss`, and the edge stopped.

**Cause.** A voter [heeded an edge](voters-go-on-without-a-commit-they-heard-of.md) only by a term in which it had served. After all three have restarted there is none. That was meant for a rollback of all disks,
after which the voters serve unasked.

**Fix.** A rollback leaves three whole disks. So a voter that has yet to serve heeds any edge of its world once it knows that a disk has lost data, from its own or from an answer. The edge may speak
first, even before an empty disk has a world, so the voter keeps the longest log that it could not heed, with that edge's world. A new founding or a restore has another world, and is not held up.

Heeding every edge after a restart was not tried, since `edge-outlives-rollback` requires the opposite.

**Cost.** A rollback of all disks needs `accept-loss` if one of them is also empty or damaged, and an edge of the erased history still runs.

**Left.** If both disks are old and whole, the three are what a rollback leaves: each voter is in a state that it once had, and the edge is ahead in both stories. They go on. Word that first comes after the election is too late, as before.

**Test.** `an_edge_is_heeded_after_all_voters_have_restarted_if_one_has_lost_its_disk` failed before. It ends with the right disk or with consent, and in a third of its seeds the edge cannot reach the empty voter.

## In 0.2.0

Beside a lost disk, an edge whose dial hung came after the election. No voter now takes a vote until one of them has run for the longest redial, 2.2 s.
`voters_that_all_restart_beside_a_lost_disk_wait_for_an_edge_to_dial_again` holds that. An ordinary start does not wait.

Three whole disks that went back still serve unasked beside a running edge. **That is a choice, and an exception to the promise: the edge does know.** Putting all disks
back is how an operator rolls a world back, and existing checks require that it then serves. Two disks that go back beside a third that had been stopped look the same.
Heeding the edge would only take dropping the condition in `heed_unproved_edge`. The voters now log the lost entries and keep them in their status, which
`the_voters_tell_which_entries_an_edge_had_before_the_rollback` holds. They name entries, since replication knows no offsets.

### Only a stopped world goes back unasked

The checks that require an unasked rollback all copy the disks of a world that has stopped. Such disks have every commit of their last term, and the edge's further commits are all in later terms.
Disks that lose synced writes in a power cut are different, and so are snapshots of running voters, and two old disks beside a voter that was stopped earlier. There the edge has a commit **of the disks' own last term** that no disk has.
Voters now heed an edge up to that commit, and wait for `accept-loss`.

With real processes they waited in 8 runs of 8, after 0 to 5 s of downtime. A cold start does not wait for edges, so one whose dial hangs past the election still only makes them report the loss. A wait of 2.2 s would more than
double a cold start of 20 million rows, and was not built.

What is left is copies of all three disks that were made after the last commit of a term, as during a stop. The edge does know of that loss, so it is a choice and no limit: putting back such a set is taken for the operator's consent.
To end it, heed every edge in `heed_unproved_edge`, and add `accept-loss` to the steps of a rollback.

`voters_whose_disks_end_before_an_edges_commit_of_their_last_term_wait_for_consent` holds the mend. The test of three disks from a time when one was out now copies them during a stop, and the simulator's operator consents
if its rollback has cut a term short.
