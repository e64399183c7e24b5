# A reserve for full disks

**Problem.** On disks with no byte free, [calls get no answer, and reads end](bugs/full-disks-end-reads.md). A standby whose disk has filled stays out.
Every answer is a record, only a checkpoint frees the log, and that has no room. **These bugs are still open.**

| Option | Result |
| --- | --- |
| Refuse calls without a record | Only reasoned about. A twin or a reload could run the call that was refused. |
| Prove reads fresh by a round of heartbeats | Only reasoned about. It needs new messages, and helps neither calls nor logins. |
| Keep a file that only takes room, and give that to the next checkpoint | Built in "Keep room on each disk for the checkpoint that frees its log", and removed in "Take the disk's reserve out again". |

The file held a quarter more than the last checkpoint, what the log might have added, and three small segments. A log that found no room for a segment began a checkpoint at once.
Its general test, `the_log_goes_on_for_good_on_disks_that_have_no_byte_free`, commits 4,000 entries on three full disks in eight seeds, half of them with power cuts.

| Version | Result |
| --- | --- |
| The log gets nothing of the reserve until a checkpoint begins | It stuck when the newest checkpoint was current and a write still found no room. |
| Segments may take all but the checkpoint's part, and the log takes the rest if no checkpoint could free anything | The test passed, and so did 1,180 seeds of the simulator. After a change of timing, a restarted standby's log took everything, and the standby stayed out. |
| A checkpoint sets its own room aside as it begins, and the log never gets that part | The same standby's log took the old checkpoint's room before the reserve was filled again. |
| The reserve is filled in the step that deletes the old checkpoint | The test passed, and so did both tests of a standby that comes back. |
| The same, with the reserve's size also set after each checkpoint | The general test and one of those two failed again. That was not traced. |

I had guessed that other programs would be the danger. It was the log itself, which writes past its prepared segment whenever the disk has room, and so races the other lane for each freed byte.
The next attempt should first bound that, or reuse files in place of freeing them.

Two more things stood in the way. A voter must write nothing to a disk whose world it does not know, and the last version still failed three tests in `world_marks.rs`.
And `reads-fill-the-logs-last-file` fills its disks within a second of the founding, so the reserve must exist by then. That script never ran to its end with a reserve.
