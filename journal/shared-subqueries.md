# Making a commit cost by the rows that it moves

## The problem

Under `author NOT IN (SELECT who FROM banned)`, one ban held a node for 6 to 15 s. The list was a constant in every viewer's
topic, so each viewer read it again. A rule over more than 4,096 guilds could not be served at all. And the last 50 lines of a
chat without an ordered index sorted the whole channel for each new line.

## Subqueries are links

A link already joined rows to partners inside a shared topic, and could read the past for resumes. So a subquery became a link,
negated after `NOT IN`. Its rows are read only when a value gains its first partner or loses its last. A subquery that picks
the viewer's own rows stays a list of constants, since viewers with equal lists then share topics.

A set of counted values for each subquery was only reasoned about. It would not need an index on the list, but would need a
history of its own for resumes. An index that the views keep on the list gives the same, and is read like any other. The rule's
own table gets no such index, since it may have millions of rows; a ban passes over it once instead.

My first version decided for each changed partner whether its value had others. That passes the commit's changes each time,
so 1,000 bans in one commit evicted every viewer. It is now decided once for each value.

## Rankings keep their first rows

Keeping every candidate in order would make each move cheap, but takes tens of megabytes for one query. A ranking keeps its
limit and one spare row for each 256 candidates, so a queue whose head keeps leaving pays about 256 rows for each departure.

Opening one on 250,000 lines would have counted for 1.25 million rows, since each line of a log displaces the one before. Rows
are now offered in runs, from the better end, and a short key that loses counts for nothing beyond reading its row.

A walk along the sort's index passes `rows / n` rows for each of a range's `n`. So the range is counted up to the square root
at which sorting it costs the same, and is sorted if it ends before that.

## What the test of proportion found

It flags a commit that takes over 600 rows' work for each row that it changes. No commit was flagged in 900 worlds. But one
subscription was refused: 800 cells under a rule with two branches. Each cell was priced as a pass over the rule's index, where
the real search takes the cell's. On the way I also found that each row was tried against all 1,600 topics. Both are mended.

## What is left

- Reads and snapshots do not yield. A read of 290,000 rows still holds the thread, and is paced by the player's reserve.
- Followed rows that thousands of viewers share still bind them all again, with no bound in total. That includes a rule's
  list when its table is the far side of a player's join.
- Standing queries are still billed by sampling, from inside the matching code.
