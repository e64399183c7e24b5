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

## No manifest is an order

A copy of the same archive that had dropped its past [then did the same](bugs/a-shortened-copy-deletes-an-archives-past.md). If the original has not gone on since the copy was made, the mixed folder equals that of a killed
erasure byte for byte. So no rule about names or contents can both finish that erasure and spare the original.

| Option | Verdict |
| --- | --- |
| Mark the manifest while deletions are owed, or write a list of them | Not built. A copy that was killed has the mark too. |
| Delete no stray at all | Not built. A command that is killed during each first image would fill the disk. |
| Compare a stray's records with the archive's | Not built. A file has no directory without its manifest, and blocks end at other places in each run. |
| Delete a stray only if the archive provably has all of it, or if this run's own options ask for that | Chosen. |

The proof has three parts. The stray is of the run that wrote the manifest, so it is of the same history of the world. It begins at or after the latest image, from where the new run has read every file. And that run has caught up without a new start.
The old rule lacked all three, and also deleted a copy's merged file that began before the manifest's end and reached past it.

A killed expiry is still finished, since `--keep-days` is given to each run. A killed erasure never reported success, and the guide already said to run it again.

One case is left. Both manifests are put back by a few seconds, and the voters then lose the very commits of the one later file. That looks just like a kill before those commits were stored.

## Where the rules live

The rules for conditional writes were in the command's S3 code, where only a stand-in server could reach them. They moved to `Bucket`, over a trait whose methods are single requests. A test now lets two writers take turns between any two
requests, while requests fail, lose their answers or take effect late. The S3 code only says what an answer proves. For a writer it no longer retries, since a second loop inside the first had kept outages silent.

The test of conditional writes uses an object of its own. Testing on the manifest would have been harmless only on a store that passes the test.
