# A backup succeeded with no file

Script: `backup-succeeds-without-its-file`. Found by a model that tried faults which users of similar systems have reported.

**How it showed.** The file of a `backup --follow` was deleted, or truncated by a rotation. The command recorded on, said that the file held every
offset, and exited with 0.

**Cause.** It synced its open file, and never asked whether that still had a name, or its contents.

**Mend.** Each sync, once a second, checks that the file has a name and is as long as what was written. The end checks that the name is the one
that was given.

A check of the length alone would not have done. After a truncation, the next write at the old place makes the file as long as before, with a
hole. So the file is opened for appending. Failing as soon as the file is renamed was considered too, and dropped: that backup is good, and
stopping it would lose what comes later. It is recorded to its end, and the command then fails, since the named file is not there.

Bytes that something overwrites in place are still found only by `restore --check`.

**Tests.** The last two in `crates/backup/tests/backup.rs`.
