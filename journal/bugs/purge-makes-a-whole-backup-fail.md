# A purge made a whole backup fail

**Found by** a model that tested the operator's tools.

**How it showed.** A followed backup that was paused across a purge lacked "the records between offsets 2 and 2".

**Cause.** A second image counted as a gap if its checksum differed, which records of the time alone cause.

**Fix.** Only missed commits are a gap. A restore to a moment of the pause stops at the second image, since the next commit may have no record of its time.

**Test.** `a_second_image_with_no_commit_before_it_leaves_no_gap` in `crates/backup`.
