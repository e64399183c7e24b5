# A running archive freed nothing on a full disk

**Found by** a model that tested [the mend for a start on a full disk](a-full-archive-cannot-make-room.md).

**How it showed.** With `--keep-days 3` and a full disk, five more days passed and no file was deleted.

**Cause.** Files expired by the time of the archive's last record, which stands still while nothing can be stored. The write also waited below the code that could have made room.

**Fix.** A full disk is an error of its own, which the writer hears after five tries. It then expires files by the earlier of the voters' time and its own, and tries again.
The edge that holds the voters' log tells that time, since it is the only one that never waits for the store. Pieces now stay in the manifest while their merged file is written, because that manifest may be stored meanwhile.

**Test.** `a_writer_on_a_full_disk_deletes_the_files_that_have_grown_old_meanwhile`.
