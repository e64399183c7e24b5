# Hidden rows decided whether a query was refused

Scripts: `hidden-row-read-through-refusals`, `private-value-read-through-refusals`, `private-value-read-with-long-parameter` and
`rule-links-multiply-for-free`. Found by a model that tested queries and subscriptions.

## How it showed

Players read a private 20-bit value with 22 queries, and a hidden message's pin with 135, by which queries were refused. The tables had
60 rows at most. One connection's 470 subscriptions also grew a node by 372 MiB.

## Cause

A query's selections were priced by one formula and made by another, on a hidden meter that could refuse. They are only made if a guess
fits what the rule opens, so any gap between the two was an oracle. The price took the greatest of a rule's branches where the real number
was their sum, counted four keys as one in every link, and left out the links' bytes. Sixteen subqueries made 2^16 of the first gap, and a
100 KB parameter made enough of the last. [Two](../hidden-rows.md) [earlier](../rules-apart.md) rounds had each added terms to the price.

## Fix

**Binding has no hidden meter any more.** A step works out the most selections and bytes that it could come to, from its own conditions,
the rule's text and the rough number of permits. It pays for that openly, and is refused openly. Making the real ones then has no budget and
returns no `Result`. Debug builds assert that they stay within what was paid. Three things made that bound true:

- Selections are built once each. They were rebuilt for every link, which was quadratic.
- "A key that the query gives lies in one permit at most" was false when permits overlap. Those of one column are now merged into one.
- The factor of four that hides the number of permits is given once for a step, where it had been given for each link.

The four scripts passed with this. But reading still has a limit on hidden work, so I looked for what else one guess could move. Each of these was
found by reasoning, and then shown by a test on the code before its mend:

| What | Before | Mend |
| --- | --- | --- |
| A wrong guess leaves no selection, and so no search. With 100,000 hidden rows and 30 `OR`s, a right guess was refused and a wrong one answered | the same oracle as the scripts' | the same selections are made either way, each with a verdict as its last test (`guesses.rs`) |
| A hidden message in a channel of 5,000 had its rule's join pass all the members, in each of 20 searches | 100,722 rows of work against 687 | the node's own indexes for rules have every column that the rule fixes |
| One hidden row was tried by 2,000 searches of one query, at a price of 10 each | answered | past 64 searches under a key, each pays for 256 rows |

Two more were mended from reasoning. My first tests of them passed on the old code, because their guesses did not reach an index, and I rewrote them.
A hidden partner was passed once for each row that joins it, so a read now remembers searches for partners that passed over any. And a wide row
counted by its width even where the rule's equality ruled it out before any test.

My first verdicts kept the permit's range where two ranges had nothing in common. The fuzzer found 40,996 rows of work against 38,996 at its
sixth seed, since that changed the number of tests. Such a range now shrinks to a point.

## Why reading still has a limit

I meant to remove it too, and found no way that keeps the other promises. `SELECT * FROM card WHERE game = :g`, under `owner = :viewer OR face_up`
on three million cards, passes 52 rows or three million, and only hidden rows tell which. A node can refuse it by its text, which refuses ordinary
use. It can always answer, which lets any guest hold the thread for a pass over the table with each followed row or `LIMIT`, since those are not read
in slices. Or it can stop once the work is too much, which shows that it was. It does the last. The largest group of each index would be a
bound that no query steers, but one crowded key would then refuse all the others, and it does not bound a range. None of these was built.

## What is left

- A search shows roughly how many hidden rows it passed, and an average over very many requests shows it more finely.
- A wide row that a rule hides by a range or a join still counts by its width, in each search. Pricing the greatest width would refuse a few
  range queries in one snapshot on any table with a string. It has a test that is expected to fail.
- The limit on a client's rows counts a row once for each branch that shows it. So it tells whether a row that the player sees also passes
  another branch. Counting distinct rows once the sum is too high would not mend it, since a player can make that count too costly, and is then
  refused by the sum again. It has a test that is expected to fail.
- By reading, a hidden row that is written thousands of times can decide whether a replay fits.

## Cost

- A query with many subqueries on guarded tables is refused sooner, at 4,096 keys as they really multiply.
- A query with verdicts has topics with a test, which commits must try, and it pays the price of a search. `owner = :me` on an indexed column,
  as in Emberfall, has none.
- A rule's join that no index has whole now costs each node an entry for every row of the joined table. Declaring that index avoids it.

## Tests

`probes.rs` compares two worlds that differ in private values and hidden rows, at the real limits, with subqueries repeated up to 16 times, lists
of 4,096 and parameters of 100 KB. On the old code it fails at its first seed. Its second test requires the same real work in both, on tables of
2,000 rows. `hidden.rs` has a test for each row of the table above, for the two after it, and for the topics of repeated links.

Seeds 1,000 to 2,499 of the comparison with SQLite, the two histories and the two audiences passed, as did 640 more of the probes. The older test of two
worlds fails at seed 2307, before this change as after it. Its query there reads only public tables, and its charges differ by exactly 1,024, which looks like the
random rounding of the work of comparing overlapping topics. I did not trace it.
