# A player was billed for moves that could not end, until its query was suspended

**Found by** a model that checked a record of clients' requests. Every run failed, because `estate` was suspended after 3 to 11 changes of guild. It is the 100 plots whose zone is the player's guild.

**What was charged.** I printed each bill that overdrew a player, in a run of 70 s with surges and no faults. There were 20 with `estate` in them, each of 100,091 to 103,090 rows.
The view was said to be indexed, and my first suspect was the share's rule. But the game has no index on `zone`, so a move passes all 50,000 plots for the rows that leave, and again for those that enter.

| | Rows |
| --- | --- |
| One move | 100,016, or 5 ms |
| The limit on a move in a commit | 100,000 |
| The share in a period | 20,000, and what commits add |
| The reserve | 250,000, filling at 40,000 a second |

So the work was real, and about four moves in a few seconds use up the reserve. The share is counted in time. Commits only add to it, and nothing of another player's was in those bills.

**Cause.** All of that work was in vain. The move was stopped at its limit and thrown away, and the client got the transaction by a replay, for which it waited as well.
So the player paid twice, and the others were held up for nothing.

**Fix.** A commit first adds up the rows that a move is sure to pass, from the sizes of tables and of hash indexes' groups. If they pass the limit, the view is left behind at once, and nothing is read or billed.
Tables where a rule has a say are not counted. Nor are small topics, since another player's view decides whether those are read at all. The first version left out the 8 rows of a look-up, and so missed this very case.

**Options that were not built.** Billing no move that is stopped would let a player hold the thread for 5 ms at a time, in 5% of it, with public tables alone. Leaving a view behind whenever
its player cannot afford a move would spare more queries, but needs a new rule for when a costly one is suspended at all.

**Result.** With the same seed, the check went from 200 complaints of suspensions to none, and no player was overdrawn. That is one run each.

**What stays.** A move that fits its limit is done in the commit and billed. So the same view over 40,000 plots can still be suspended, at about five moves in two seconds, with the advice to add an index.
So can one over a range of an ordered index, whose size is not known beforehand.

**Cost.** One more index look-up for each moved topic that is not kept encoded. That was not timed.

**Test.** `a_move_that_cannot_end_in_its_commit_is_not_begun`, in the views' `accounts.rs`.
