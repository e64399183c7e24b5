# What is left of an erased history

**Workers.** After a rollback or a restore, an HTTP worker is ahead of its stream, and `out_of_order` named an ID that it had
used. Ending every older stream at a restore would not cover rollbacks, which the voters cannot see. Ending a stream at any
skipped ID would take `out_of_order` from all workers. So a skip ends a stream only if it is older than what the node has
followed. The end is a cancellation with a reserved mark, which needs no new record.

**Disks.** A disk of the erased history won if it had pruned past the entry that the other two shared, or if they were in
different terms. An entry on two logs is not known to be committed outside its own term, so that rule could not be widened.
Each voter now keeps the positions around its latest changes of term, once they are committed. The first version synced that
write by itself, and the test with 3 s syncs fell to 61 periods with commits, where it needs over 120. It now goes with the
next sync.

**A fork that nobody can decide is still known.** That rule wanted two witnesses, because one may itself be the foreign disk. With one,
the best log won in silence. But whichever of the two is foreign, the best log lacks a commit, and that cannot happen within one history.
So the voters now wait there. Consent needs no command: the operator empties the wrong disk, which the restart rule already repairs.
Each answer carries an outline of its log, so every voter reaches the same verdict, where only the disk's own voter could before. The
rule also no longer depends on the foreign term being unknown to the others.

| A disk with no record of the fork | Chosen |
| --- | --- |
| It took a peer's checkpoint across it | Checkpoints carry the landmarks. |
| The fork is over 32 terms back | The voters wait. Keeping all terms was only reasoned about: they are written again with every vote. |

Four scenarios failed before the change. The simulator now gives a voter its erased disk back; with the rule taken out, 3 of its first 500
seeds fail. At first it turned away 1 disk in 3,000 seeds, since the new history soon passed the erased one's term, so half of its
rollbacks now erase several hand-overs. It then found what I had not thought of, once in 50,000 seeds: the restarted voter fed an edge
from the erased log before it had been checked.
