# Histories were compared over 32 terms only

Left open by the models that mended [two erased disks](two-erased-disks-beat-a-running-voter.md), [word from edges](voters-go-on-without-a-commit-they-heard-of.md) and
[consent](accept-loss-never-ends-with-two-edges.md). Another model wrote the tests, and found the third loss below on the way.

**How it showed.**

1. Gold 100 was confirmed after a rollback. Two voters came back on erased disks that were 40 elections ahead, and pruned. On real processes the running third took their checkpoint, and all served 666 without a word.
2. A voter that had missed over 32 terms, or was cut off after `accept-loss`, ignored an edge with commits that both other disks had lost.
3. A running voter took the checkpoint of a primary whose term was below its own, though the landmarks that came with it contradicted its commits.

**Cause.** One list of 65 landmarks served the metadata, the checkpoints and all messages, so it had to be short. A waiver ended only if its voter heard of the next commit. And the check on a primary's
messages let earlier terms pass, since a deposed primary may send entries that never committed, but the code that fetches a checkpoint did not look at the term.

| Option | Why not, or why |
| --- | --- |
| Wait whenever the logs cannot be compared | A voter that was merely away looks the same, so ordinary worlds would need an operator. |
| Heed any edge that is too far ahead to compare | An edge that outlived a long erased history would stop the new one at its next election. |
| Keep all terms in the one list | At about 20 bytes a term, 1,000 terms are 20 KB with each vote, answer, search of an edge, and heartbeat to a standby that is behind. |
| Keep ever fewer of the old terms | A fork between two that are kept goes unseen. |
| Keep all in the checkpoint, and send those that the receiver needs | Chosen. It needs no new format or message. |

Only the last was built.

**Fix.**

- A checkpoint's label has all landmarks, the log gives those since, and the metadata keeps the last 65 as before.
- A query names the asker's commit, and the answer adds up to four landmarks around its term. Each voter also extends the others' outlines with its own history, where they share a term.
- An offer names the voter's commit, and the edge adds the same four to its searches.
- Whoever takes a checkpoint gets all landmarks once. An edge, or a running standby for which the recent ones are too few, asks to copy the log from position 0. Voters of bb8e745 answer a standby with what they have.
  Sending that standby through the restart rule would have been less code, but needs the third voter, which may be dead.
- A primary's checkpoint is checked whatever its term.
- A waiver names the three runs that held the seats. A commit takes two voters, so until two have restarted, one of those runs can tell of any commit since. After that the waiver lapses, and the latest word that it silenced
  counts. A voter that holds a waiver also listens to edges though it has not served yet.

An old commit that the best log holds clears only the disk that has it. If it spoke for the best log, an old disk from before the fork would start beside an erased one, and then count as running.

**What failed.** A voter with an empty disk cannot tell that a commit is foreign, and passes the word on with too few landmarks for the third to tell either. After the right disk was back, all three asked for `accept-loss`. My first
mend dropped such word at the next answer from the foreign disk, but that voter had stopped by then. A voter now remembers the term of the last word that contradicted it.

The test of the edge first restarted the two voters and healed the network at one instant. In its fourth seed the election ended before the edge's first search reached the voter, which is too late at any distance. It now heals first.

**Cost.** About 20 bytes for each term in a checkpoint and in each transfer of one, and 32 in a node's memory. One more round trip before a standby that has missed over 32 terms fetches a checkpoint. If two voters restart between
`accept-loss` and the next commit, an edge of a later term may need a second consent. An edge's request counts as a refused message on a voter of bb8e745. Offers no longer carry about 1 KiB of landmarks.

**Left.**

- Terms that an earlier release has dropped. Take a voter whose last commit is in term T, and two logs whose landmarks begin after T. In one story they passed through T, and in the other they left before it. Their landmarks and logs can be
  the same in both, and the first story is any long absence. bb8e745 also lists 1,024 terms in the world's state, so there a node could know. But that list has no log indexes, and lacks a term whose primary fell before its first
  record, so the layer above would have to compare two states. I did not try that. It was [since mended](forgotten-terms-beat-a-running-voter.md) for a voter that is running. The gap closes once all disks and their copies have a commit
  from this release's time in common.
- The list ends at a million terms, since it must fit in one message.

**Tests.** All in `terms.rs`. Eight failed before, among them `two_erased_disks_that_are_far_ahead_do_not_outvote_the_third`, `an_edge_is_heeded_by_a_voter_that_has_missed_many_terms` and
`consent_does_not_cover_what_the_others_committed_while_a_voter_was_cut_off`. `a_voter_keeps_its_commits_however_far_two_old_disks_have_gone_on` has the third loss.
`a_voter_that_was_down_for_hundreds_of_terms_catches_up_by_itself` holds the other side, and failed before where another voter had lost its disk.

On real processes the first case now waits, and has gold 100 once the right disks are back. A voter that was away for 100 to 160 elections and a pruned log caught up unasked: beside two of bb8e745, as one of bb8e745 beside two
upgraded ones, and on data that either release had founded.
