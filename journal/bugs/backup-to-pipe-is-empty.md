# `backup -` succeeded and piped no backup

Found by a model that tested as an operator. The command wrote a local file named `-`, sent its reader one line of progress, and
exited with 0. A FIFO and `/dev/stdout` were refused because they exist.

**Cause.** Each command opened its path by itself, and the recorder assumed a file that it had created, could sync and could
find again. `crates/cli/src/files.rs` now opens what a command line names, for `publish`, `generate`, `import` and `--backup` too.

What a pipe changes:

| Case | Decision |
| --- | --- |
| The stream ends without its end mark | For a file, `restore` warns and goes on, since a recorder that died leaves nothing better. A pipe more likely broke on the way from a whole backup, and a founding cannot be undone. So it needs `--offset`. `export` and `changes` fail too. |
| "image complete" went to standard output | It goes to standard error only when the backup is there, since scripts wait for that line. |
| `2>&1`, `>>` onto an earlier backup, or a terminal | Refused, since the result would be damaged and the status 0. |
| `restore --offset` stops reading early | It reads the rest, or `gunzip` would die of SIGPIPE and fail the pipeline after a good restore. `export --offset` was missed at first, and now does the same. |
| `changes --follow` flushed only at a file's end | A pipe blocks there instead, so it flushes before each step. |
| The reader dies with the last bytes in the pipe | At first this was not seen, for fear of hanging a parent that waits before it reads. But any backup over 64 KiB hangs such a parent anyway. So on Linux the command now waits until the pipe or socket is empty, and fails if its reader leaves. That still does not show that the bytes were stored. |

**Tests.** `crates/cli/tests/all/pipes.rs`.
