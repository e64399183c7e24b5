# One bad file stops an archive

**Found by** a model that tested the archive.

**How it showed.** An object in S3 was cut short, or a file lay on a bad sector. The command repeated one read for ever. `restore --check` also named only the first damaged file after the latest image.

**Cause.** Every error but `NotFound` was taken for an outage. The check returned the restore's error before it read the other files.

**Fix.** A 416 is an empty read, and three failed reads of a file are damage. The command then goes on from a new image, which deletes nothing. The check reads all files after a failed restore too.

**Cost.** A disk that fails reads for a second costs an image, and status 1 at the end.

**Tests.** `an_archive_believes_only_those_answers_of_s3_that_prove_something`, `a_file_that_cannot_be_read_is_damaged_only_after_several_tries`, and `a_check_names_every_damaged_file`.
