# A backup that was slower than the log never ended

Script: `stopped-backup-never-ends-on-a-slow-disk`. Found by a model that tested the operator's tools.

**How it showed.** With a disk of 6 MB/s and a log of 20, `backup --follow` was told to stop, wrote six more images, and still ran after 60 s. `backup`, `--keep-history` and `export` on slow links did not end either.

**Causes.** After each image the edge asked the voters afresh where their logs end, since the image might be of an erased history. That moved its goal to the present. And on a link so slow that
each checkpoint is deleted before it has arrived, every chunk counted as progress.

**Fix.** The edge still asks again, to see that the voters reach the image, but keeps the lower goal. Not asking again was only reasoned about: after a rollback an image of the erased history would pass
for the goal. The goal can now also be met while a later image loads, since the caller keeps the last whole one.

That ended the runs at 6 MB/s, but at 1 MB/s all three commands still ran after 100 s, with a new download about every 15 s. So catching up now fails once five images in a row have broken off. Counting only
chunks beyond the furthest so far as progress was only reasoned about: one restart of a voter, late in a long download, would fail the backup.

| With 22 MB of rows and 20 MB of log a second | 6 MB/s disk | 6 MB/s link |
| --- | --- | --- |
| `backup` | 0 after 6 s | 0 after 15 s |
| `export` | | 0 after 16 s |
| `backup --keep-history` | 1 after 22 s, with a gap | 1 after 21 s, with a gap |
| `backup --follow`, after SIGTERM | 1 after 13 s, with a gap | not run |

On the link of 1 MB/s the three commands now fail, after 44 to 86 s.

**Cost.** A backup whose download is broken five times running fails, where a sixth might have passed.

**Tests.** `a_backup_that_is_slower_than_the_log_has_caught_up_with_an_image_past_its_goal`, in `crates/cluster/tests/all/backups.rs`, and
`a_follower_gives_up_if_each_checkpoint_is_deleted_before_it_has_arrived`, in `crates/cli/tests/all/backups.rs`.
