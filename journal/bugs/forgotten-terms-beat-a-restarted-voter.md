# Two disks that had forgotten terms beat a restarted voter

Left open by the [mend for a running voter](forgotten-terms-beat-a-running-voter.md). A model that tested the node's recent mends then got past that one three times, on real processes.

**How it showed.** Release bb8e745 went through 40 terms and pruned. All disks went back, were upgraded, and confirmed gold 100. Two erased disks came back, and all served 666 if the third voter was a replacement
of which they knew no run, or they had heard of its run from the second voter and restarted, or they had been emptied and refilled in turn. The cluster's tests show the same loss for a third voter that has restarted.

**Cause.** Their landmarks began after the third voter's last commit. The earlier mend did not bring the terms back, but inferred the fork from what the disks knew of one process.

The world's state lists 1,024 terms, in the second chunk of each checkpoint. That list has offsets and no indexes. It lacks a term whose writer committed nothing, and all terms of 0.1.0. A restored world's begins with those of its source.
So it cannot become landmarks, but it can show that a term is missing.

| Option | Why not, or why |
| --- | --- |
| Look for the third voter's last term in the list | Tried as a mutation. A voter that was merely away is refused if its last term has only the opening entry. |
| Look for the listed terms among the third voter's | Misses a fork after which the two histories had no count of elections in common, and takes a restored world's early terms for foreign. |
| Compare the two worlds' offsets, as for a client | Exact, also within a term. But a restarted voter would have to load its world and apply its log before it answers. |
| Check the list in the checkpoint as it is fetched | It needs no message, but by then the other two serve the erased history. |
| Look for its last term that has more than the opening entry | Chosen. Landmarks already show that. |

Only the first and the last were built.

**Fix.** The log keeps the first two chunks from when it verified the checkpoint, so a start reads and awaits nothing new. A voter also reads the list from each checkpoint that it loads. It sends the part before its landmarks
with its answers to a voter whose commit is older than those. The ordinary comparison of histories uses it, and so does the check on a primary. A standby that has missed over 32 terms waits for one such answer before it takes a checkpoint.

I kept the proof by runs. It is all that a running voter has beyond 1,024 terms, and removing it would have brought a loss back.

**False verdicts.** A term can have two entries and no record: a change of seats, or some parts of a first batch that was split. I had each start in 3,000 simulator seeds compare its own landmarks with its own list.
Of 4,184 terms with several entries, 2 were not listed. The simulator splits batches at as little as 64 bytes, and a real node at 256 KiB, but I did not trace which kind these were. It matters only if that is the last such term of a voter
that then misses over 32 terms of bb8e745. That voter is then told to move its data aside.

**What failed.** At first a voter read the list only at its start, and the refilled disks still won. The test of a fork within a term at first found no loss: the term had no record before the disks were copied, so it was truly missing.

**Cost.** One byte in an answer, and up to about 7 KB in one from a disk that has forgotten terms to a voter that is behind them. Up to half a second more before a standby that has missed over 32 terms fetches a checkpoint.
Two chunks of memory for each checkpoint. No format changes.

**Left.** The histories parted within the third voter's last term: `a_voter_keeps_the_end_of_a_term_that_the_others_only_list` is expected to fail. There is no list, since it does not reach back far enough or a voter runs an earlier release:
`two_disks_of_a_release_that_kept_32_terms_do_not_outvote_a_restarted_voter` is too.

**Tests.** `two_erased_disks_that_only_list_their_early_terms_do_not_outvote_the_third` and `a_running_voter_takes_no_checkpoint_that_does_not_list_its_last_term` fail without the list, and the second also without the standby's wait.
`a_voter_that_is_merely_behind_two_that_only_list_their_early_terms_catches_up_by_itself` fails with the first option. On real processes no case above loses gold 100 now. A voter that was paused, down or out while two of bb8e745 went through
40 terms caught up unasked, whether they were upgraded together or one by one.

## What the mend brought

A model that tested it made the false verdict happen on real nodes, 3 times of 3: `replace-voter` while a primary of bb8e745 still compiled, a standby stopped in that term, and 40 more terms before the upgrade.
All three voters then wait, where the code before served. Nothing is lost, and emptying that standby's disk ends it. The mend stays, since the bug before it was a silent loss.
Counting only entries that hold records would be the next thing to try. `a_voter_whose_last_term_had_entries_but_no_record_catches_up_by_itself` is expected to fail.

## In 0.2.0

This proof is deleted, and the loss that it left is closed: [the best log now has the burden of proof](../burden-of-proof.md).
