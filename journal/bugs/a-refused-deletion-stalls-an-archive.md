# A refused deletion stalled an archive

**Found by** a model that read the code.

**How it showed.** A key without the right to delete, or a locked object, stopped the archive at its first merge. It warned, and stored no more commits.

**Cause.** Deletions went through the loop that repeats every step until it succeeds.

**Fix.** A file that cannot be deleted goes to the end of a queue, which is tried about once a minute. The command warns, and exits with 1 if files are left. An erasure fails with the store's reason.

**Cost.** If the command ends meanwhile, the next run finds those files as strays, and most of them then stay until they expire.

**Test.** `a_deletion_that_fails_for_good_holds_up_no_commit_and_no_other_deletion`.

A model that tested this left deletions unanswered, and each try then stopped the archive for 61 s. A deletion in S3 now gets five seconds, once. A thread for deletions would save those too, but the tests of kills could no longer replay its steps.
The test is `an_archive_goes_on_beside_deletions_that_get_no_answer`.
