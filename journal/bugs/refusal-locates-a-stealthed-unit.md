# A refusal located a stealthed unit

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Eve padded a query to the limit of 48 MiB of followed rows. It was refused for every cell but the one with a hidden unit. The same query
read her own card under `holder <> :viewer`.

**Causes.** Followed rows all counted if they were found at once, but only one for each value if they were found in steps. So a refusal measured work to one row.
And two kinds of guess changed the work: a guess picked among the cells of a rule's window though a remainder hid rows there, and `<> :viewer` counted as a
block list, which searches may steer past.

**Fix.** Both ways of searching leave the same rows (`narrow_at_once`), and the binder's own sifting is gone. Under a remainder, a player's conditions on the
window's columns are tests, and pick no cell. `<> :viewer` is a remainder.

**Cost.** Such a query reads the whole window. Scanning a table with `<> :viewer` [stalled logins](not-the-viewer-rule-stalls-logins.md), so its hidden rows are now skipped.

**Tests.** The first three in `engine/views/tests/all/guesses.rs`. All failed before.

## A join that picks a cell

A join on the window's columns could still pick a cell, which showed by timing. With 30 stealthed units in the cell of Eve's flag, her query took 518 rows of work, and otherwise 449.
A guard now names those columns as its `cells`, and each place that a join could steer looks at them.

| Where | Mend |
| --- | --- |
| A read started from the joined table, or looked up each row's partners | It reads the whole window, as any other condition does |
| A hidden write looked for topics through the join | Topics are not filed by such a join |
| A write to a joined row searched that row's cell | Every cell lists the joined values of its visible rows, and is searched only if its list has the value |

The test found that the first two permits of a group were never listed, so a snapshot passed those cells once and the others twice.

**Cost.** A subscription with a join passes each cell once more when it gains it, to make the list.

**What remains.** A write to a joined row still passes the hidden rows of its cell if a visible row there joins it, or if the cell has no list. It has none if it is very large, if its rule has a join of its own, or if the request or the node has no room left for lists.
Searching the whole window instead would bring back [commits that took seconds](join-under-a-remainder-is-quadratic.md), and refusing the join would stop queries that work. Neither was built.

## A cell that has a visible unit

A cell's list now has the primary keys of its visible rows too, and a commit looks those up in place of searching the cell. That passed the known test at once. Three more tests, with a visible unit in the cell, then found five other ways in:

| Where the cell was passed once more | Mend |
| --- | --- |
| A visible unit came or went, and the commit asked whether the cell had another | It looks up the listed rows. |
| A list that had grown stale was made afresh, which a player's own units can bring about | It is made from its own rows. |
| A read started from the units, and asked again whether each row that it reached had one | It does not ask again. |
| A resume has no lists, since it is not shown every write. So it searched the cell of a written row, even one that looked empty | It reads the view on both sides of that commit. |
| The same where the joined units lead to the topics | The same. |

**Cost.** A listed row takes two places in the node's room for lists. A resume of such a join reads its whole window twice for each missed commit that writes a joined row in it. Neither was timed.

**What remains.** A cell that has no list on a live node is searched as before.

**Tests.** `cells.rs` in `engine/views`. One is expected to fail, and shows what remains.
