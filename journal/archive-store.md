# What an archive believes of its store

The command [deleted an archive's data](bugs/a-misplaced-manifest-erases-an-archive.md) on the word of one manifest, and [guessed](bugs/an-archive-misreads-the-answers-of-s3.md) what errors meant.
[The format's page](../docs/internals/archive-format.md#crashes-and-rivals) has the rules that replaced this.

## Which manifest

| Option | Verdict |
| --- | --- |
| A sequence number in the manifest | Not built. 0.4.0 would take a longer manifest for a damaged one. |
| Refuse whenever the ids differ | Not built. Readers could restore nothing, and the command would be away until an operator came. |
| Take the one that is further | Not enough. A copy of an archive has the same id, and may be further than the files that are here. |
| Order them by what they hold, and look for their own files | Chosen. In the usual case the two are equal, and nothing is looked for. |

## Which files to delete

"Delete nothing while a named file is missing" would keep a killed erasure's files for as long as an archive has one damaged file. So files from before the archive's start are always deleted, since they can stand in for nothing.

The first version refused only if a file began past the manifest's end. The general test failed at once, with both manifests put back: four later pieces had been merged into one file that began *at* that end, just as a killed
writer's last file does. Such a file now stays until the archive has caught up without a gap, and so has all that the file can hold.

If all of another archive is copied over this one, both manifests and their files are there. This archive's older files then pass for those of a killed erasure, and were deleted until [each file's name came to show its archive](bugs/an-archive-copied-over-another-deletes-its-files.md).

## Where the rules live

The rules for conditional writes were in the command's S3 code, where only a stand-in server could reach them. They moved to `Bucket`, over a trait whose methods are single requests. A test now lets two writers take turns between any two
requests, while requests fail, lose their answers or take effect late. The S3 code only says what an answer proves. For a writer it no longer retries, since a second loop inside the first had kept outages silent.

The test of conditional writes uses an object of its own. Testing on the manifest would have been harmless only on a store that passes the test.
