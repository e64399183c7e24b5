# Getting a resume or a snapshot told the size of another player's hidden rows

**Found by** a model that tested views and queries.

**How it showed.** Four players held 4,000, 500, 12,000 and 1,500 hidden cards. From nothing but whether she was resumed, Eve guessed 4,032, 479, 12,079 and 1,436.

**Cause.** After a crowd, a node [chooses by the mean sizes](../returning-players.md#a-snapshot-or-a-replay) of the snapshots and replays that it has sent. Those held rows that are hidden from the one who asks, and she could set both means with her own connections. A third mean, of the snapshots' work, decided when a resume is cut short.

**Fix.** Both sizes now count only the operations of queries that read no table with a rule, and nothing that an administrator is sent. The mean of the work is gone, and the public size stands in for it.

| Option | Judgement |
| --- | --- |
| Count only clients that have no query under a rule | Emberfall has none, so its crowds would all resume. |
| The median of many players | Eve's guests can put the median where one more login moves it. |
| Try the asker's own snapshot first, and resume if it is large | It depends on nobody else. But the attempt must be bounded by work, which would turn what can now only be timed into something that can be seen. |
| Begin the asker's own resume, and give up if it is long | Each member of a crowd would be bound twice, for about 170 µs more, on the thread that limits a failover. |
| Count the public part | Chosen. |

None of the others was built.

**Cost.** The choice is blind to ruled tables. If a game's moving rows are all under rules, a crowd gets snapshots only once its resumes pile up. If its snapshots are mostly ruled rows, a crowd gets them sooner than it should. Each replay and snapshot is read once more.

**What remains.** A resume that is given up leaves no sample, and hidden rows count toward the limits at which that happens. So the means can still show that some player has missed thousands of transactions. That belongs to [the open leak through crowds](../../docs/known-issues.md#a-player-can-learn-something-about-hidden-rows).

**Test.** `what_others_were_sent_of_hidden_rows_decides_nobodys_snapshot` in `engine/views`.
