# A backup that reached one voter never ended

Script: `backup-waits-for-ever-on-one-voter`. Found by a model that tested the operator's tools.

**How it showed.** With two voters' ports closed to it, `backup` still ran after 65 s, with a file of 17 bytes. So did `export` and `changes`.

**Cause.** They have caught up only when two voters have said how far their logs reach. Their limit of 30 s, of which there were two copies, took every batch
for progress, and one voter of a live world sends batches for ever.

**Fix.** The follower keeps the one clock. A batch resets it only once the end is known, and a chunk of an image always does. A time between two turns counts
for at most 1 s, so a command that was paused, or whose reader is slow, does not fail for that. The error names the missing voters' word as the cause. A limit
on the whole command was the other option, only reasoned about: a large world on a slow link may take any time. It costs nothing.

**Test.** `batches_are_no_progress_for_a_follower_that_reaches_only_one_voter`, in `crates/cli/tests/all/backups.rs`.
