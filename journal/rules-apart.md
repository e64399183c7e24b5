# Binding rules apart from queries

## The problem

Three leaks were left after [hidden rows were kept out of refusals](hidden-rows.md). A rule was multiplied out with the
query, and its subqueries became constants, so `author = :guess AND id IN (70 values) AND mood IN (70 values)` was refused
unless the guess was on the ban list. A commit billed a standing query for the hidden rows that it tried. And rows came in
the order of storage, where a hidden row leaves a gap.

## The decision

A rule is now planned once for its table, and bound for the viewer by itself, into permits. Work runs on one of three meters:

- **Open**, for what follows from the query and visible rows. Prices and limits use only this: a step counts as its own keys and
  ranges, as if every guess held.
- **Rule**, for binding a rule. No query adds to it, so it can be rounded without anyone padding it up to a threshold.
- **Hidden**, for the step within each permit, and for reading it. The price covers it on small tables.

In commits, groups that read a table with a rule bill nothing. That alone would let one client have 500 ranges tried against
every hidden row for free, so a client that could try a row over 64 times pays rent for each commit. Offsets are public, so
rent shows nothing. A replay runs wholly apart, and only the node's allowance for resumes bounds it.

## Options that were thought through, and not built

- Every rule's subquery as a link, the viewer's own included. Nothing would be a constant, but each member of a channel would
  have a topic of its own.
- Routing a changed row through the rule first, and through a viewer's queries only if it is visible. It needs no rent and is
  exact, but nests a group of topics under each permit, which for a player's own rows is a group for each player.
- Letting 16 permits cost as one, like the smallest rough size of a table. A player with 16 could then make 65,000 topics
  within the limit of 4,096. It is four, and the number shows roughly above that.

## What the test of two histories found

It gives two worlds different hidden writes and the same visible ones, and compares answers, charges, bills, evictions and
resumes. Each of these was a wrong guess of mine:

- A window was listed as cells only once the rule had fixed the index's other column, so the real selections outnumbered the
  counted ones a hundredfold. Each side now lists its own windows, and the intersection lists none.
- I billed a player's join when a visible partner changed. But whether it mattered depended on which permit showed it.
- I charged a replay roughly for work beyond a price. Even for public tables that work passes hidden rows in the history.
- Rounding the sum of a rule's branches let a branch of constants pad the others. Each is rounded by itself.

One leak was found by reasoning only: topics were written in the order of their ids, which a guess that makes a topic disturbs.
They are now shuffled.

The test gives replays a limit that they cannot reach. With the real one, a replay near it succeeded in one world and not in the
other, at the 248th seed. The manual lists that, with the other rough amounts that still show.

## What an audit found

Both tests use tables of 16 rows and one player, so they reach no limit for large work, and share nothing. Reading the code for
fixed points that a player can aim at gave six leaks, and seed 5208 of the two worlds a seventh. Each has a test in `hidden.rs`.

- The charge beyond a price was rounded at powers of two. With 104 unused parameters as padding, two more hidden rows took it from
  4,283 to 7,355. The rounding is now drawn, and right on average.
- Multiplying a query out by its rule had a fixed limit with an error of its own. That work now counts toward the drawn limit.
- A row that was followed by its key was followed even while a rule's link hid it. A right guess at its value had the query bound
  again at each change, and ended the connection at the 69th. Such a query now follows the link's whole list until the row shows,
  so each change to that list binds it again.
- A followed row's partners were followed by its own value, which replaced the owner that their rule had fixed. A guess at another
  player's items ended the connection in the same way.
- Two players with 6,400 guesses at one hidden row used up the budget for shared links only if the guess held. A rule's link that
  fails is now tried once for the row.
- No price covered narrowing a link's far side by its rule, so that work showed if the query then searched nothing.
- A cell cost 31 rows less if another player watched it, which showed where a hidden avatar was. It is now charged as if unshared.
  That does not close the channel: commits bill nobody for a shared topic, and a shared ranking is not read again. Closing it would
  mean charging every viewer for all the work that sharing saves, which was not tried.

## Cost

`cargo bench -p worldkeep-views`, 0.1.0 and this side by side, on a machine whose load average was about 80. The noise is larger
than any difference, so these show only that nothing became much slower. Earlier versions had slower logins in
four of five pairs.

| µs, three pairs | 0.1.0 | Now |
| --- | --- | --- |
| A login | 53, 56, 58 | 49, 88, 47 |
| A commit that moves a view | 16, 30, 26 | 17, 33, 21 |
| A commit that moves none | 0.41, 0.75, 0.70 | 0.39, 0.82, 0.58 |
| A resume after 100 ms | 108, 145, 134 | 118, 177, 131 |
| A row entering a top 100 of a million, two pairs | 2.03, 1.96 | 1.94, 2.09 |
