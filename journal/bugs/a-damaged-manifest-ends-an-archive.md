# One damaged file made a whole archive unreadable

**How it showed.** The known issues said that an archive "cannot go on" if its `manifest` is damaged. Writing a test for that showed more: no point of it could be restored or searched either, since only the
manifest has the places and checksums of the other files. The promise is that damage to one file loses only the points from that file up to the next image.

| Option | Trouble |
| --- | --- |
| Rebuild the manifest from a listing | The data files lack the schemas and the position in the voters' log, and an archive that had lost its last files would pass for an older one |
| Store it twice in one file | That survives a flipped bit, but not a file that is cut short or deleted |
| Store a copy only when files are merged or dropped | It saves writes, but recovery would lose up to five minutes that had been reported as stored |
| Store a copy with each manifest | Chosen. The others were only reasoned about |

**Fix.** The writer stores `manifest.copy` after the manifest, and before it deletes a file or reports anything as stored. So the copy always names files that exist, and has all that was reported.
Readers and the next writer fall back on it. `restore --check` names the damaged one, and the writer warns and writes it again.

**Cost.** One more small write every two seconds, which is a `PUT` in S3 and two syncs in a folder.

**The copy needs a fence too.** At first its write to S3 was not conditional. A second reader found what that allowed. A writer is paused between its two writes, its successor archives and ends, and the first then stores its old copy.
If the manifest is damaged after that, the next writer deletes all of the successor's files, since the copy names none. A writer now replaces only a copy that it saw while the manifest was its own.
`an_archive_outlasts_faulty_requests_kills_and_a_second_writer` delivers every earlier write of the copy again at its end.

**What remains.** A sound manifest of another archive is still believed, and gives errors for the files that it names.

**Tests.** `a_writer_goes_on_from_the_copy_of_a_damaged_or_missing_manifest_and_loses_nothing`, and `an_archive_whose_manifest_is_damaged_can_be_restored_and_goes_on` with the real program.
`an_archive_is_right_wherever_its_writer_is_killed` now also opens each state by its copy alone.
