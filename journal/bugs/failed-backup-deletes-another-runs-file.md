# A failed backup deleted another run's file

Script: `failed-backup-deletes-another-runs-file`. Found by a model that tested the operator's tools.

**How it showed.** One run was still downloading when its job ran again, moved or deleted the file, and took a good backup under the same name. The first run then failed, and deleted the good one.

**Cause.** A run that has no image removed its file by the path, without the comparison of inodes that it makes when it succeeds.

**Fix.** The recorder removes the file, and only if the path still names its own. A rotation between that look and the removal, a few microseconds, is not excluded: Linux cannot unlink by descriptor.
Writing under a temporary name was only reasoned about. A followed backup must be readable under its name, and a killed run would leave files that no job rotates.

The other removals by path are of a directory's own files: a voter's, and `erase` of a local world, each under that directory's lock, and the list of nodes of a local cluster that did not start,
which is spared if another cluster holds the directory.

**Cost.** A stub of 17 bytes stays if it was moved.

**Test.** `a_recorder_discards_its_own_file_and_no_other_of_that_name`, in `crates/backup/tests/backup.rs`.
