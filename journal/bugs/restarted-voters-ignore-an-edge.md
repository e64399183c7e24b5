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
