# A shortened copy deleted an archive's past

**Found by** a model that tested [the mend for another archive's files](an-archive-copied-over-another-deletes-its-files.md).

**How it showed.** A copy of an archive had its past erased, and was then copied over the original. The command deleted the original's files with no warning.

**Cause.** The command took a manifest that lacks a file for an order to delete it. This was the third bug with that cause, and each earlier mend had only narrowed which manifests count.

**Fix.** [No manifest is an order any more](../archive-store.md#no-manifest-is-an-order).

**Cost.** An ordinary start no longer finishes a killed erasure, and only warns. Small files stay until they expire if a run is killed while it merges an earlier run's pieces, or if two runs in a row end early.

**Tests.** `whatever_files_are_mixed_a_writer_deletes_none_that_has_a_commit_of_its_own` and `the_next_run_deletes_all_that_a_killed_one_has_left`.
The first replaces nothing, but `a_killed_erasure_is_finished_although_a_file_is_missing` had to change: it built exactly the files of this bug, and demanded their deletion.
