# `found` overwrote a world that could not be read

A model that tested replication and storage made all reads fail during a sole voter's start. The status invited a founding, and `found`, which deployments run at every start, deleted the world.

**Cause.** A disk without readable metadata or a readable checkpoint passed for an empty one.

**Fix.** A voter that has found damage and no world refuses to found one, objects to another voter's founding, and says why in its status.
An interrupted founding leaves a torn write or an unfinished checkpoint, and neither counts as damage. The [log's own pruning](passing-read-error-deletes-the-log.md) had to be stopped too.

**Cost.** A damaged directory that never held a world must be emptied by hand. The objection is the existing one, so that earlier releases understand it, and the founder says that a world exists.

**Test.** `no_world_is_founded_on_or_beside_a_disk_that_could_not_be_read`.
