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
