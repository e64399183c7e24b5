# A missing log, or going back after a read error, erased a promoted world

**Found by** a model that tested [the second mend of this kind](read-error-at-the-upgrade-erases-a-promoted-world.md) on real processes.

**How it showed.** A copy had been promoted alone under 0.4.0, had confirmed 7 calls, and the old voters were back.

| At its first start with 0.5.0 | What followed |
| --- | --- |
| Its only segment was missing. | It reported no damage, copied the old world, and wrote that into a new file of the same name. |
| Its segment could not be read, and it then went back to 0.4.0. | That release read everything, took the old world, and pruned the calls. |

**Cause.** A directory without segments counted as a new one, whatever else it held. And every start wrote at once: it began a segment, and put into it the best metadata that it could find. That guess was later than the files that it had not read, so it overruled them.
Both earlier mends had only kept the node from hearing other worlds.

**Fix.** A start that does not know its world writes nothing. The log puts off its first write after any damage, until the voter changes something, and the voter holds back all changes while its world is hidden.
Any file of ours in a directory without segments is a sign of damage, and a missing segment's number is not used again.

| Other option, only reasoned about | Why not |
| --- | --- |
| Exit without opening the directory | A marked voter whose files are all bad must still repair itself, and `status` would say nothing. |
| Begin the segment in a format that 0.4.0 refuses | A voter with one bad sector could not go back. |
| Begin the segment without metadata | The second start would see no missing file, so the doubt would need a record of its own. |

Three smaller faults went with it. A mark that was all that was left was deleted, and is now kept. Of two marks the smaller ID won, and now they count as none. A directory that was deleted under a running voter gets its mark again.
Putting off the first write also lets an empty voter wait for room on a full disk, where it used to exit.

Seed 6941000036 of the simulator then showed a copy that had never held a world, lost its log, and waited for an operator. It looked just like an unmarked disk with nothing left but `synced`. An empty directory now gets a mark of its own, `world-none`.
Seeds 4043000249 and 4043000405 had room for the new segment but not for its first group, which now waits too.
A model that tested the mend gave an empty copy room for a checkpoint and not for a segment. It saved the checkpoint alone, which its next start took for the remains of a lost log. A node now copies nothing until its mark is on disk.

**A mark that is out of date.** Release 0.4.0 does not rename a mark. So a copy that went back to it and was promoted there still had the old world's, and trusted it at a start that could not read the log. The tester reached the same by putting files back over a directory that had joined the old world meanwhile.
A copy now signs its note of the synced end, which 0.4.0 overwrites at every start. Without a readable log end, it trusts its mark only if the note is not a plain one.

| Other option | Why not |
| --- | --- |
| Distrust every mark until the upgrade is finished | No copy with a bad end could repair itself meanwhile. |
| Sign with four more bytes, which 0.4.0 would leave stale | A torn write looks the same. |
| Sign on voters too | 0.4.0 would lack the note at its first start after going back. On a copy, no commit rests on it. |

A copy of a promoted world whose mark, newest checkpoint and log were all spoiled took itself for an old node. It now goes by the mark's name, and joins again.

Seeds 8310000218 and 6948000077 then had a spare and a copy lose their marks and one more file, and wait as if they were disks of 0.4.0. An unmarked disk now waits only if it is a copy's, the damage is in its log, and its note is not signed.
A copy that loses its mark, its note and part of its log together still waits for an operator.

**What is left.** A directory with none of its files is an empty one, and joins whichever world its settings lead to. If an operator later puts back only the log over that, and it cannot be read at the next start, nothing shows which world it is of.

**Cost.** One listing of the directory for each new segment. A directory must be emptied whole, since one that keeps its mark takes no other world.

**Tests.** Those in `engine/cluster/tests/all/world_marks.rs` start twice without each set of files, with and without read errors. They require every record, and that a node which names another world has changed no byte. `an_empty_directory_on_a_full_disk_waits_for_room` is in the log's tests.
