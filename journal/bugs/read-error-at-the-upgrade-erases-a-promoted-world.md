# A read error at the upgrade erased a promoted world

**Found by** a model that tested [the world's mark](a-promoted-world-is-erased-after-a-read-error.md) on real processes, with disks of 0.4.0.

**How it showed.** A copy had been promoted alone under 0.4.0. At its first start with 0.5.0 it could read only a checkpoint from before the promotion, and the old voters were back. It became their copy and pruned its log, with 7 confirmed calls.

**Cause.** A disk without a mark was held back only if its readable files named no world at all. Here they named the old one, so the start wrote that into the mark.

**Fix.** A start that finds no mark and any damage writes no mark and takes no world, unless the readable files give it a seat. It says that it waits for an operator.
Holding back every damaged disk without a mark was considered. But only a promotion gives a disk another world, and a disk with a seat is not promoted. Voters that each had a bad sector at the upgrade could then not have repaired each other.

**Cost.** A copy or a spare that has damage at that one start no longer repairs itself. It needs a restart that can read its files, or an empty directory.

**Test.** `a_promoted_disk_of_an_earlier_release_keeps_its_world_whichever_files_it_cannot_read` in `engine/cluster/tests/all/promotion.rs` tries every set of files.
