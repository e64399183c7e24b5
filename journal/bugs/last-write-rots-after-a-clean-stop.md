# Damage at the end of a log passed for a torn write

Scripts: `last-write-rots-after-a-clean-stop`, from a model that tested the known bugs, and `many-lost-writes-pass-for-one-torn`, from
a model that tested the voters.

**How it showed.** With one flipped bit in a stopped voter's last write, and one lost disk, all three served without a confirmed call.
With 2 KiB of garbage at the end of two logs, 30 calls were gone. Both times `damage_found` was 0, and the garbage was erased.

**Cause.** Start-up took any garbage with no good header after it for one torn group. Nothing on the disk said otherwise.

**Options.** Only the last two were built.

| Option | Why not, or why |
| --- | --- |
| A closing group at a clean stop and when idle | It needs a hook in the stop and a sync, leaves a window after each call, and shares a sector with what it guards. |
| An unsynced stub after each group | No window after a kill, and no sync. But a sector that reads as zeros takes the stub too. |
| A note in a file of its own, synced each second | On a disk with slow syncs it would occupy the lane that reads checkpoints. |
| That note, never synced | Chosen. It covers flips, garbage, zeros and missing segments, from before a call is confirmed. |
| Garbage past the end of a bad group is damage | Chosen too, for logs of earlier releases and for a note that a power cut took. |

The second rule holds only within a segment's prepared size. Beyond that, a write that found no room is repeated with more records, and a
power cut could leave the old header before the new bytes. A note that names a segment which is gone is synced when start-up replaces it;
otherwise a power cut would bring back a loss that had been made up for.

**Cost.** One write of 20 bytes to the page cache for each sync; it was not timed. A directory that is copied file by file while its voter
writes may now count as damaged. The segments' format is unchanged.

**What remains.** After a power cut the note can be half a minute old. Damage to the last group alone then still looks torn.

**Tests.** `synced_writes_at_the_end_of_a_log_never_pass_for_a_torn_one`, `garbage_past_the_end_of_a_bad_group_is_damage_without_any_note`
and `damage_to_the_last_write_counts_as_a_loss`.

## In 0.2.0

What remains is left, since no node could know. With the note lost, a last group that rotted is byte for byte what a torn write can leave, and a torn write was never confirmed.
Only a second sync before each confirmation would tell them apart. Taking each such group for damage would ask for consent after ordinary power cuts. One such disk loses
nothing, since the commit is on another. If two do, a running voter is heeded. If all three voters restart, no disk knows of a loss, so they serve
unasked as [old disks](restarted-voters-ignore-an-edge.md) do. An edge that has the commit does know then, and the voters only report its word.
