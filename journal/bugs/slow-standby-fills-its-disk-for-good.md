# A slow standby filled its disk for good

A model that tested a commit's way through threads, disks and networks kept a standby short of CPU for a minute. Its log took all 900 MiB of the disk, for a world of 14 MiB.
It then had no room for the checkpoint that would have freed the log.

**Cause.** A checkpoint asked for one chunk of 128 KiB at a time, and each request waited behind 8 MiB of log. Nothing bounded the log that was taken and not applied either.

**Fix.** A checkpoint asks for as many bytes as have been released since it began, up to a window at once. A standby or spare takes no entries while it has over one checkpoint interval to apply, and room for under four.
Refusing entries only once the disk is low was rejected, since a large world's checkpoint no longer fits by then.
A fixed bound of three intervals was tried first. `a_winner_that_cannot_begin_to_lead_can_hand_over` showed that it kept a stuck standby with ample room from carrying commits.

**Cost.** A node that is behind makes up to 8 MiB of its image in a row. If both standbys are that far behind and that short of room, commits go at their pace. Each entry takes a place in one more queue.
A disk that an earlier release has already filled still needs room from an operator.

**Tests.** `a_checkpoint_keeps_pace_with_the_log_on_a_standby_that_is_always_behind` and `a_node_that_applies_nothing_stops_taking_entries_and_catches_up_later`.

## It showed again

The script failed once more on a busy machine, in a run by a model that was checking all mends.

**Cause.** The bound counted only log that was not applied, and only while committed state was the slow part. Two other parts can be: the thread that writes checkpoints, which has a low priority, and reading the log back.
That thread also measures the free space, so the figure was oldest when it mattered most.

**Fix.** The bound now counts all log since the newest saved checkpoint, that of earlier runs too. It holds while any work is under way that will free log. Entries are subtracted from the free space as they come. A primary in that state hands over.

A way back for a disk that is full anyway was built, and [taken out again](standby-without-a-checkpoint-looks-healthy.md):

| Option | Outcome |
| --- | --- |
| Keep a file of ballast for the next checkpoint | Not built. It does nothing for a disk that is full already, or a world that has grown. |
| Delete log that the other voters report as committed | Rejected. They may not have synced it, and three full voters would each rely on the others. |
| Delete log that two other voters' saved checkpoints cover | Chosen. Only the voter with the oldest checkpoint can do so, so the two newer ones stay. |

Until its next checkpoint, such a disk is one with damage, which the restart rule already handles. A restarted voter applies its own commits first, since it may have no room to pass that rule.

The first version kept the voter's own checkpoint, and failed on real nodes. The slow thread also prepares segments, so the whole log was one file, which only a new one can end.
Now the checkpoint goes too, and that room serves for a segment that begins as an empty file.
Seed 907 of the simulator then showed a voter giving up its copy for a disk that was full for two seconds. It now waits for 20, which is longer than the simulator's faults last.

**Left.** A disk that is full anyway needs room from an operator.

**Cost.** If both standbys are short of room and slow to save, commits wait for their checkpoints.

**Tests.** `a_node_whose_checkpoints_hang_keeps_room_for_the_next` and the one after it.
