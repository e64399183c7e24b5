# A moment that a backup covered could not be restored

**Found by** a model that tested the operator's tools.

**How it showed.** A followed backup of a quiet world ended three seconds after a moment, which `restore --time` called past its end.

**Cause.** The last record's time was taken for the end.

**Fix.** The end mark holds the time at which the last catching up began, by the recorder's clock. Earlier releases ignore that payload, and their
files are read as before.

**Test.** `a_moment_after_the_last_commit_is_restored_if_the_backup_covers_it` in `crates/backup`.
