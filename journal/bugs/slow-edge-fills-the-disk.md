# One slow edge stopped all pruning on a voter

Found by a model that tested the voters (`slow-edge-fills-the-disk`). While an edge pulled a checkpoint on a link slower than the log, the voter's
directory reached 1,154 MiB against a bound of 704, and went on growing.

**Cause.** A voter never pruned past a checkpoint that a peer was fetching.

**Fix.** That hold is gone. A fetch still puts the next checkpoint off, now for three intervals instead of four, and five in two spans together. An interval is at least the size of a
checkpoint, so a peer whose link carries more than the log has time enough for the newest.

**What failed.** On a very busy machine, removing the hold alone left 784 MiB: two delays of four intervals fill the bound by themselves. With three
intervals it was 713 and 724 MiB. The listing showed why: the log grows while a checkpoint is written, and segments that waited for their successor had
grown to 120 MiB instead of 32. A plain limit of two intervals failed `a_slow_backup_holds_nobody_back_and_has_the_log_kept_for_it`.

**Result.** 551 MiB at most, in one run.

**Cost.** An edge or a backup that is slower than the log starts again, where it used to get a checkpoint that it could not catch up from. A backup that
begins at the older checkpoint needs, by estimate, a link of about one and a half times the log's rate.

**Test.** `an_edge_that_is_slower_than_the_log_does_not_stop_its_pruning`, which failed first with four checkpoints on the disk.

## The log outran the background lane

A model that ran the script again on 0.2.0 got 862 MiB, on a very busy machine. The release before had 629 MiB in one run there.

**Cause.** It was not the edge. Seven segments held about 740 MiB, where each should have 32. The background lane synced after every 256 KiB, while the log's groups had
up to 720 KB. Where syncs are slow, both lanes make about as many. So the log grew three times as fast as the next segment was filled, or a checkpoint written. The first fix had seen this, and only left room for it.

**Fix.** A step of the background lane is now four of the log's recent groups, from 256 KiB to 4 MiB (`engine/log/src/pace.rs`). Nothing changes while groups are under 128 KiB.

| With 20 ms added to each sync, one run each | Full segments | The directory at most |
| --- | --- | --- |
| afed090d | 59 to 117 MiB | 654 MiB |
| Before the fix | 59 to 100 MiB | 679 MiB |
| After it | 32 MiB | 549 MiB |

Handing the log a segment that is only partly filled was reasoned about. It does nothing for checkpoints, and each short segment would make the next one shorter.

**Cost.** A sync of the log can wait behind a larger write, of up to four times its own size. That was not timed.

**Left.** On a disk that seems rationed the steps stay small, and the lane has a low priority, so segments can still outgrow their size. The script then had 650 MiB in nine segments, on a busier machine.

**Test.** `segments_and_checkpoints_keep_up_with_large_groups`, which failed first with a segment of 26 MiB instead of 8.

**On an overloaded machine it is still close.** With debug builds at a load of about 130, a voter's directory reached 612, 642 and 719 MiB before growth and copies were built, and 683, 686, 698 and 709 MiB after, where the manual's plan comes to 704.
The likely cause is the log that arrives while a starved voter applies and saves, but that was not measured. Keeping four intervals for a fetching peer in place of five gave 649 and 731 MiB at a load of about 200, beside 640 without that change, so it was not kept.

The simulated voters bear that cause out. With the background lane given 10 ms in each period, a disk held this many intervals at most, where the plan comes to 10.25:

| Period | No edge | A slow edge |
| --- | --- | --- |
| 500 ms | 7.7 | 9.4 |
| 700 ms | 9.6 | 10.7 |
| 900 ms | 11.5 | 11.5 |
| 1,200 ms | 14.4 | 14.4 |

So the edge only uses up the margin. Nothing bounds the log while its checkpoint is starved, and a bound would have to hold calls back for the background lane. That was not built.
`a_starved_voter_keeps_to_its_planned_disk_beside_a_slow_edge` is the second row, and is expected to fail.
