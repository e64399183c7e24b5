# Refusals told the value of a row under a closed key

Script: `refusals-tell-a-hidden-rows-value`, found by a model that tested the mends of queries.

**How it showed.** A player read the 20-bit price of one offer, in a market that was closed to it, with 20 queries. The same model found that 30 of 1,200 random
queries on tables of 200 rows with rules were refused, which the release before had answered.

**Cause.** A wrong key's search was [left out](left-channel-suspends-the-chat.md) if an early row under it passed the rule and the query's own conditions on the rule's
columns. If not, the search ran and passed the limit on hidden work. The ordinary queries were refused for the prices of searches, which multiplied with a rule's branches and joins.

**Fix.** The limit, the prices and the searches of wrong guesses are gone: [work on hidden rows costs only time](../hidden-work-costs-time.md). That entry has the options and the costs.

**What went wrong on the way.** The test of two worlds showed that a one-off query was charged 6 to 52 rows more if hidden rows had sent it into slices, for keeping it meanwhile. It also showed that an
attempt which was thrown away took the charge for planning with it, 772 rows in the first case. Both are mended. A third difference is not: a public table is charged a little
differently in slices than at once, 116 rows in the first case, and a query may be in slices for what it follows. The test allows that for brief reads of a public table, and the manual lists it.
A ranking with no feeds had a scout with no table, and panicked.

**Tests.** `very_many_hidden_rows_change_no_answer_or_refusal` compares two worlds at the real limits, in slices as a node reads. Each has 12,000 hidden rows under one key of its own, and the
queries pass them up to 24 times, with repeated subqueries and long parameters. `hidden.rs` has this script's case, the refused subquery, the length of slices and the work in commits.
Nine of these fail on the code before. Its two tests that were expected to fail now pass, though the one of a wide row now compares charges and not real work, which no longer decides anything.

The test of two histories gives replays their real limit again. Seed 455 then gets a snapshot in one world alone, so it lets that pass where a replay really ran past its limit, in one seed of a hundred at most. That channel
has its own test, which is expected to fail. The test's limit on a request had to be lowered tenfold, since too few queries were refused without the prices. Seeds 598 and 952 then showed that
the new amounts of hidden work were tied to that limit for no reason. They now go by the limits for a move and for what is brief.
