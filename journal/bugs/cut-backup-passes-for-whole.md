# A backup that was cut short passed for whole

**Found by** a model that tested the operator's data tools.

**How it showed.** `export --backup` and `changes --backup` ended with 0 on a copy that lacked its end.

**Cause.** They took the end of the file for the end of the backup. Only `--follow` asked whether a recorder still held it.

**Fix.** Both ask at the file's end, take one more step for what the recorder wrote last, and then fail. `export --offset` still reads what the file holds.

**Test.** cli `a_feed_from_a_backup_fails_once_its_recorder_is_killed`.
