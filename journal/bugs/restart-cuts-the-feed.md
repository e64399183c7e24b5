# A restart hid the history before the newest checkpoint

Script: `restart-cuts-the-feed`. Found by a model that tested the tools for data.

**How it showed.** After a power cut or a rolling restart, `changes --after` and `rollback` failed for commits that they had reached just before.
Both checkpoints and the whole log were still on all three disks.

**Cause.** Recovery opened only the newest checkpoint, so a voter could neither offer the older one nor read it for a peer.

| Option | Result |
| --- | --- |
| Offer the older one unread | Only reasoned about. Chunks are served by the offsets and checksums that reading it back gives. |
| Read it back in the background | Only reasoned about. A feed that starts again with the voters would meanwhile be told that its changes are gone. |
| Read it back during recovery | Chosen. It counts only if it is of the same world, and the log goes on from it. |

An older checkpoint that cannot be read is not offered, and does not hinder the start. One that can is scrubbed, as it was before the restart.

**Cost.** A voter's start reads and hashes one more checkpoint. That was not timed on a large world.

**Test.** `the_older_checkpoint_is_still_offered_after_a_power_cut`, in `crates/cluster/tests/all/backups.rs`.
