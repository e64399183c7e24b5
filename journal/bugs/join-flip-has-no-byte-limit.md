# One small write moved any number of bytes

Script: `join-flip-has-no-byte-limit`, found by a model that tested queries and subscriptions.

**How it showed.** One call opened a zone of 30 MiB for 60 watchers of a join. The node went from 221 to 2,700 MiB, and closed all 60 as `Lagging`.

**Cause.** Rows that a link or a `LIMIT` moves were counted, but not their bytes. Then the transaction was [copied to each watcher](one-commit-kills-all-voters.md).

**Fix.** Sharing alone made the script pass, at 378 MiB, but all 60 were still closed, for passing the 16 MiB of a burst. So a commit whose rows come to over 8 MiB now has its
operations measured for each topic. A viewer who would get over 16 MiB is evicted, which ends in a snapshot or a suspension, and rows that nobody needs any more are not encoded. The node now
peaks at 291 MiB, and nobody is disconnected.

Giving up while the joined rows are gathered was considered and not built. It counts columns that nobody selects, and rows that only another player's query has. It also misses written rows: a short update can
move a long row into a view.

All of one commit's operations may now be 64 MiB, not 256, so that they fit in a session thread's bound. Views past that get snapshots.

**Cost.** Each commit adds up its rows' lengths. One of over 8 MiB is encoded twice, and visits every watcher.

**Test.** `a_commit_that_brings_more_than_a_snapshot_may_have_evicts_only_those_who_would_get_it`, for a join and for a rule.
