# Stranded entries were pruned before their copies were synced

**How it showed.** In seeds 6040001592 and 6040005461 of the simulator, a sole voter with a damaged founding checkpoint never served again.
A first reading took its log to have been empty, and filed the seeds as a loss of time. That was wrong. The whole traces show that the voter had committed entries, and had deleted them itself.

**Cause.** The voter wrote its checkpoint again, read the entries that were stranded behind it, and appended them to a new segment. Pruning kept a stranded piece only while it ended past the log,
and the log's end included entries that were not synced yet. So the old segments were deleted at once. In both seeds the disk was full, the sync waited, and the process died.
The disk still recorded how far its log had gone, so the loss was not silent. A voter of three could lose stranded entries in the same way, which matters when the others are damaged too.

**Fix.** Pruning compares a stranded piece with the end of the log at its last sync. Putting off all pruning until the sync was only reasoned about: on a full disk, pruning is what makes room for that sync.

**Cost.** A voter needs room for a second copy of its stranded entries, and waits if it has none.

**Test.** `stranded_entries_are_not_pruned_until_their_copies_are_synced` lost entries 11 to 30 before the fix.

## The log that really is empty

The case that the first reading described exists too, though neither seed has it. `the_first_checkpoint_may_be_damaged_at_any_step_of_the_founding` stops the founding at each write, and damages the checkpoint.

| The power is cut | Now |
| --- | --- |
| Before the log names the world | `found` is accepted again. A whole log with the founding image, no world and no lost entry shows that nothing was committed. |
| After that, and before the first entry | The voter writes the checkpoint again, since its log never went further. |
