# The feed waited for ever on a backup that nothing wrote

Script: `feed-waits-on-a-dead-backup`. Found by a model that tested the tools for data.

**How it showed.** After `backup --follow` was killed, `changes --backup --follow` waited in silence, while the world went on.

**Cause.** It ended only at the end mark, which a killed recorder never writes.

**Fix.** It looks at the recorder's lock, as `restore --check` does. Once that has gone it reads to the end once more, prints where to go on, and fails,
so that a supervisor does not take it for a feed that is complete. A time limit was the other option, only reasoned about: a quiet world's backup does not grow either.

**Cost.** A file whose lock cannot be seen, such as a copy that another program extends, can no longer be followed. Run the command again with `--after`.

**Test.** `a_feed_from_a_backup_fails_once_its_recorder_is_killed`, in `crates/cli/tests/all/changes.rs`.
