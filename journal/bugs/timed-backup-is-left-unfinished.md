# `timeout` left a followed backup unfinished

**Found by** a model that tested the operator's tools.

**How it showed.** Now and then `timeout 1h worldkeep backup --follow` left a file without its end mark.

**Cause.** `timeout` signals its child and then its whole group. The second signal meant "give up".

**Fix.** Signals within 100 ms are one request, for commands and for nodes.

**Test.** `two_signals_at_once_end_a_followed_backup_like_one` in `crates/cli`.
