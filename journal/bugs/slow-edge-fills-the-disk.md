# One slow edge stopped all pruning on a voter

Found by a model that tested the voters (`slow-edge-fills-the-disk`). While an edge pulled a checkpoint on a link slower than the log, the voter's
directory reached 1,154 MiB against a bound of 704, and went on growing.

**Cause.** A voter never pruned past a checkpoint that a peer was fetching.

**Fix.** That hold is gone. A fetch already puts the next checkpoint off for four intervals, and an interval is at least the size of a checkpoint. So a
peer whose link carries more than the log has time enough. A limit on the hold was no alternative: the stated bound has no room for any.

**Cost.** An edge or a backup that is several times slower than the log starts again, where it used to get a checkpoint that it could not catch up from.

**Test.** `an_edge_that_is_slower_than_the_log_does_not_stop_its_pruning`, which failed first with four checkpoints on the disk.
