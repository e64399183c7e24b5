# Keeping hidden rows out of refusals and charges

## The problem

Two scripts read a hidden row without ever being sent it. The first joined the row by its key, with a guess at its value, and
let the rest of the query pass a limit. The rule's `EXISTS` was planned as one more join, after the player's, so the refusal
came only when the guess held. The second padded a query to the limit on work. A hidden row that passed the player's
conditions was charged for, with the look-up of its rule, and tipped the query over.

Charging passed-over rows in pages of 256 was meant to prevent this. It could not: wherever a count is compared with a fixed
threshold, padding finds the threshold, and a range on an ordered index then finds the value of the row that crosses it.

## What was built

**Rules first.** The planner places a rule's tables as if the guarded table were the one selected: as anchors before it, or
as its links. Anchors may now have links. A step therefore yields only visible rows. A standing query follows all of a
rule's partners, since following only those of the rows that it met would show in its count of topics.

**Pay first.** A search that may meet hidden rows has a price, which depends on the query and on rough sizes. It runs on a
separate meter, and only what it finds is charged. Searches under different keys of an index share one payment, since they
meet different rows. A repeat under the same key pays again, which keeps one row from being counted thousands of times.

## Options that were thought through, and not built

- Charge every such search for the whole table. Nothing leaks, but any indexed query on a large table with a rule like
  `owner = :viewer OR face_up` is refused. So the price stops at 1,024 rows, and the rest has a limit drawn at random.
- Never charge for hidden rows. A player could then hold the thread for free.
- Only draw the limit at random. 4,096 selections that each meet the same row still move the count by more than the noise.

## What was measured

The two-worlds test compares about 11,600 random queries, each asked and subscribed, on pairs of worlds that differ in hidden
rows. It found no difference after the change. Its first run failed only its own check that enough queries were refused
(293 of 11,640), so its limits were made tighter. On the old code it fails at its 102nd world.

The first version priced a look-up by a unique key at a flat rate. But testing a row costs by its width, so 4,000 look-ups
of one hidden row of 60 kB were refused where those of a missing row were not. Searches with tests now pay the full price.

## What is left

A rule's `IN` subqueries are still turned into constants, so a query's cost shows which values they yield. And a commit
charges a standing query for the hidden rows that it had to try. Both need rules to become joins that are evaluated once for
a viewer, apart from its queries. [That came next](rules-apart.md).
The prices and the drawn limit were [removed in the end](hidden-work-costs-time.md).
