# Disks with no byte free stopped answering

**Found by** a model that tested the project's checks against the manual. [An earlier mend](full-disks-end-reads.md) only put it off.

**How it showed.** Calls got no answer after 1,024 refusals, and about 14,000 queries later those failed too. A standby whose disk had filled stayed out.

**Cause.** Every answer is a record. Only a checkpoint frees the log, and it had no room.

| Option | Result |
| --- | --- |
| Refuse calls without a record | Only reasoned about. A twin or a reload could run the call that was refused. |
| Prove reads fresh by a round of heartbeats | Only reasoned about. It needs new messages, and helps neither calls nor logins. |
| Write each checkpoint over a file that was set aside | Only reasoned about. It would hold against a program that takes each freed byte, but segments would need the same. |
| Keep a file that only takes room, and empty it as a checkpoint begins | Chosen. The files keep their formats. |

The first version gave the log nothing of the reserve until a checkpoint began. It stuck when the newest checkpoint was current and a write still found no room.
The second gave the log all of it in that case, and a standby that was catching up then left nothing for its checkpoint. Now the log may take all but the checkpoint's part,
a checkpoint sets its own room aside as it begins, and the reserve is filled again in the step that deletes the old one.

**Cost.** A voter's directory holds its third checkpoint's room all the time: a quarter more than the last checkpoint, up to 64 MiB for what the log may have added, and 3 MiB.
On a full disk, segments are small, and a checkpoint may follow each few of them.

**What is left.** A program that keeps writing can take the room in the moments when it is free.

**Tests.** `the_log_goes_on_for_good_on_disks_that_have_no_byte_free` and the two tests of a standby that comes back, beside it in `backlogs.rs`.
Three older tests of a disk that stays full now delete the reserve first, and so do half of the simulator's full disks.
