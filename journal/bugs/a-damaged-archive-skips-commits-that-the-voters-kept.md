# A damaged archive skips commits that the voters kept

**Found by** a model that tested the archive.

**How it showed.** An archive with a damaged file came back after 300 MiB of log, and skipped 760 commits that an undamaged twin could fetch.

**Cause.** It needs an image from before its end. Voters offered only their last two checkpoints, and pruned up to the held entry, which deleted the checkpoint before it.

**Fix.** A voter keeps its log from the last checkpoint at or before the hold, and offers its oldest. A voter that has restarted knows only its last two.

**Cost.** One more checkpoint and up to one interval of log, while an archive is behind.

**Tests.** `voters_offer_an_image_from_before_a_held_entry`.

## After all voters have restarted

**Found by** the model that made that fix, from the code.

**Cause.** A start took up only the checkpoint before the newest, though the held one was still on the disk.

**Fix.** It also takes up the oldest that the log goes on from, which is the held one. It leaves out those between, since each must be read whole.

**Cost.** A start reads one more checkpoint, but only while an archive is over two checkpoints behind.

**Test.** `voters_offer_that_image_after_they_have_all_restarted`.
