# A padded move tells a hidden row's value

**Mended** by [keeping searches off hidden rows](../searches-skip-hidden-rows.md). Two earlier attempts failed, and neither is in the code.

**Found by** a model that tested [replays in slices](../replays-in-slices.md), and [left open](resume-still-reads-a-hidden-rows-value.md) then. A player pads a view with rows that it can see, until a move only just fits its commit.
One sealed bid at or above the guessed price then leaves the view behind, every time. That shows in the transaction's delay, its order of rows, its lack of splices and its bill.

**Cause.** Hidden rows count toward exact limits: those of a move's searches, a binding, one join, one `LIMIT`, all of a commit's joins, a pass over a table without an index, and a player's allowance for hidden work.
They also count toward the commit's time for all moves. So the view that is left behind can be another connection's, on public tables alone.

## What was measured

On three voters of a busy machine, with 30,000 open bids and a sealed one that has one of 255 values. The guessed column has an index. The moves are those after the padding has been found.

| Limits | What the player does | Values found | Moves for each |
| --- | --- | --- | --- |
| Exact | pads one move, and looks at the order of rows | 3 of 3 | 8 |
| Exact | the same, but the guessed column has no index | 0 of 3 | 8 |
| Exact | pads one move, and looks only at whether a second connection is served first | 5 of 5 | up to 24 |
| Exact | pads the commit's time, with 10 connections that guess | 3 of 3 | 8 |
| Drawn | pads one move, and looks at either sign | 0 of 6 | 8 |
| Drawn | pads the commit's time, with 15 connections that guess | 1 of 3 | 72 |
| Drawn | the same with 60 | 3 of 3 | 24 |
| Drawn | the same with 30, under a rule with a subquery | 3 of 3 | 40 |
| Drawn | the same with none | 0 of 3 | 24 |

## The first attempt: drawn limits

Each limit was drawn afresh at each use. Most were raised by up to 400,000 rows, and the allowance was charged a drawn multiple of the work. Only the commit's time could not be raised so far:

| Its draw | Outcome |
| --- | --- |
| Raised like the others | 690 followers held a commit for 600,910 rows, where a test allows 125,000. |
| Ended early, by 128 times what one row can add to a query | One wide query left everybody after it behind, and the test of two audiences failed. |
| Lowered by half at most, and raised only for a query that can spend over 1,024 rows on one | The tests passed. These are the drawn limits of the table above. |

A commit could then be held for up to 20 ms longer, and a crowd with rules got up to a quarter less of its time. One hidden row could still decide by tipping the choice of an index.
The same change [suspended views with long moves](long-moves-stall-their-clients-calls.md), which harmed ordinary games, and all of it was undone.

## The second attempt

It set out to keep the draws alone, and to lower no limit, so that no view is left behind sooner than before. A limit was raised by up to a half, and by up to 200,000 rows for a wide query.
A crowd of ordinary followers then held a commit for 141,451 rows, and the same test failed. So the commit's time can vary only by a part of its 52,000 rows.

That is too little. With 15 connections under a rule with a subquery, one hidden row moved the edge by about an eighth of that time. Many small queries that guess look like any crowd.
The draws only make a player open more connections and try a few times more, and they lengthen commits. So none was kept.

## Options that were not built

These were reasoned, not run.

| Option | Why not |
| --- | --- |
| The same bytes and bill whether a move was live or replayed, as [for reads](padded-read-tells-a-hidden-rows-value.md) | The third row of the table uses neither. A read can always go in slices, so one more row adds only its own time. A move that is given up is done again later, while other connections go on. And since any view can be the one left behind, every live move would have to be sorted. |
| Let the text and rough sizes decide | This would be sound. But a window of cells under `NOT cloaked` has its whole table as its worst case, so each step would be replayed. The first attempt did it only for searches without an index, and misjudged an ordinary rule even so. |
| Count only the hidden rows that are passed | The tests would pass, since they pad with visible rows. A player can pad with a few hundred hidden ones, by passing each many times. |
| Leave every wide query behind, by its text | The 60 connections had five conditions joined by `OR` each. |

A commit's work must be bounded, and an ordinary move must be live. While a search can pass hidden rows that the player chooses, some one of them is the last that fits.
So a mend has to keep searches from passing hidden rows at all, as an index for each rule and searched column would, or let a move stop and go on while its commit does.

**Tests.** `a_hidden_row_does_not_decide_whether_a_padded_move_comes_late` and `a_hidden_row_does_not_decide_whether_the_move_after_a_padded_one_comes_late`, in the views' `hidden.rs`, pass.
`hidden_values_change_no_work` tries the whole kind. On three real voters, the first row's probe found 6 of 6 values before the mend, and 0 of 6 after it.
