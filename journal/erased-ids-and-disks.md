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
