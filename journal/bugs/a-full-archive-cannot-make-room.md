# A full archive cannot make room

**Found by** a model that tested the archive.

**How it showed.** With nine days stored and a full disk, `--keep-days 1` deleted nothing and waited.

**Cause.** Old files expired only after a new one had been written.

**Fix.** They also expire at the start. The file `lock` takes the room for two manifests before any data is written, and gives it up when a manifest does not fit. The image that stays is read before older ones are deleted.

**Cost.** 64 KiB and two manifests of disk, and one read of each image. A running command still frees nothing while it waits, and `--erase-past` needs room for an image.

**Tests.** `old_files_expire_at_a_start_unless_the_image_after_them_is_damaged`. No test in the repository fills a real disk.
