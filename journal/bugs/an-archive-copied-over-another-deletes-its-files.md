# An archive that was copied over another deleted that one's files

**Found by** a model that tested [the mend of misplaced manifests](a-misplaced-manifest-erases-an-archive.md).

**How it showed.** All files of a later archive were copied into an archive's folder. The command went on with the later one, and deleted the other's past.

**Cause.** Those files looked just like the remains of a killed erasure, which must be deleted. [The design](../archive-store.md) held that format 1 could not tell them apart.

| Option | Verdict |
| --- | --- |
| Refuse unless the manifest's first image shows that it has dropped files before | Not built. The other archive may have dropped some too. |
| Write a list of files before deleting them | Not built. A full disk must be able to expire files. |
| Derive each run's number from the archive's ID | Chosen. Each file's name already has its run, and 0.4.0 takes any number there. |

**Fix.** A run keeps 32 random bits, and the other 32 are their hash under the archive's ID. The command deletes a file that it does not name only if its run passes that check, or shows in the manifest. It warns of the others.
`--erase-past` still deletes every data file that is not named, so it never succeeds beside erased data.

**Cost.** A few files that a killed 0.4.0 left may stay until an erasure. A copy of an archive has its ID, so copying that back after it has dropped its past drops the original's too, as its own later manifest would.

**Test.** `an_archive_that_is_copied_over_another_deletes_none_of_its_files`.
