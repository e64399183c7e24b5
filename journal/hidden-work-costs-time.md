# Work on hidden rows costs only time

## The problem

A player could read a hidden value by which of its queries were refused. That was mended five times, with
[prices and a drawn limit](hidden-rows.md), [a meter for rules](rules-apart.md), and then
[verdicts](bugs/hidden-row-read-through-refusals.md), which made a wrong guess work as hard as a right one. Each mend left a limit on the
real work of a search. Whatever moves that work is then an oracle, and equal work for all guesses
[refused ordinary queries](bugs/left-channel-suspends-the-chat.md). Sparing those [leaked again](bugs/refusals-tell-a-hidden-rows-value.md).

## The decision

No limit that refuses or bills counts that work any more. Gone are the verdicts and their witnesses, the prices of searches, the work that
prices covered, the drawn limit and the drawn rounding. A request still pays openly for its keys and ranges, and for the rows that it returns.

The limit had been kept for four reasons. Each now has an answer that takes time and refuses nothing.

| A player could | Now |
| --- | --- |
| hold the thread with followed rows or a `LIMIT`, which were read at once | Binding searches for 1 ms. It notes each search that does not fit, and its outcome is thrown away. *Scouts* do those searches in slices, commits keep them exact, and the request is bound again with their rows. A ranking's rows are read in slices too. |
| make one slice long, through joins | A step takes one row if that row may pass many partners, and the look for a row in other topics can stop and go on. One row's own joins cannot, so they have a bound by text and rough size. |
| keep one of the four places for long reads | Past 2 million rows a read moves to a second line, where it goes at its player's share. |
| cost every commit much, unbilled | That work has an allowance of its own for each player. Past it the player's views are left behind, and catch up as its reads. |

A player's wait now follows the real work, replays included. That is the only way in which it pays for it.

## Options that were thought through, and not built

- Refusing openly all followed rows and `LIMIT`s whose worst case is too long. The worst case of a leaderboard under `id NOT IN (banned)` is its
  whole table, so either that is refused on a large table, or one player holds the thread for a pass over it, about 1.5 s for 3 million rows.
- Keeping verdicts to equalize time. A wrong key would then be searched to its end, and in a commit that means a snapshot for each line of chat.
- Keeping scouts exact from the history rather than by topics. It reaches back only a few seconds under load, and joins would need a second matcher.
- Making one row's joins stop and go on. Two links that hold at different times look like a row that passes, and no commit would correct it.

## The other listed channels

| Channel | Outcome |
| --- | --- |
| A search's work beyond its price, in charges and refusals; a wrong key's first rows; a wide hidden row | Closed. |
| The work of working out a rule | Its searches cost only time. The number of values that it yields is still charged roughly, since copying them cannot be sliced. No query bears on it. |
| Permissions that keep changing; a long join or `LIMIT` in a commit; the tries of a read that is in slices | No longer billed. They leave a view behind. |
| The limit on a client's rows counted a row once for each branch of its rule | Such rows no longer count toward it. A request's limits and the limit for one topic still hold. |
| A hidden row that is written thousands of times, in a replay | Left open at first, and one narrow row turned out to be enough. A [forecast](bugs/resume-reads-a-hidden-rows-value.md) decided for a while, and replays now [go in slices](replays-in-slices.md). |
| How many keys a rule opens; what others ask | Unchanged. They give no row's value. |

## What it costs

**Time shows more than it did.** Verdicts made a wrong guess take as long as a right one, and now it takes none. So a player with a clock can try values
that a rule looks up, where many hidden rows have them, as it could in both releases. A snapshot in place of a move shows the same without a clock. The manual
lists these, and the two ways in which a long time could still end a request. One has [gone since](bugs/login-wave-never-clears.md), and
[the other stays](bugs/reads-begin-again-for-ever.md).

A query that was refused for its hidden work now runs, at 5% of the thread. Four slow reads go on at once, so four players can make a fifth wait for
minutes. Reads of under 2 million rows do not wait for them.
