# A rule of `seller <> :viewer` stalled logins

**Found by** a model that tested the mends of the views.

**How it showed.** In a market of 400,000 offers, 400 players each asked for a few by an index. Logins took minutes.

**Cause.** [A mend of privacy](refusal-locates-a-stealthed-unit.md) had made `<> :viewer` a remainder, under which no condition of a player's may use an index.

**The first fix** had such a branch reveal its indexed columns, so a player could again time guesses at her own hidden rows. We believed that no index could skip one seller's rows among the ten cheapest.

**Fix.** The hidden rows are all under one key, so each way of meeting them can be avoided at a price that their values do not decide.

| Where | How |
| --- | --- |
| An index | It gets an ordered twin that begins with the seller. Both know each row's rank, so a binary search tells how many rows to skip. It takes the same number of steps for every row that is returned, and for both ends of every range (`search/skipping.rs`). |
| A commit | The seller's own topics are taken out of their group while her row is looked up (`topics/exclusions.rs`). |
| The history | As under any remainder, a reader in the past passes all the table's writes. |

Not counting the rows that a search meets would have passed the test, and left the time as it was.

**What it costs.** Up to two ordered indexes for each declared one. A row takes 4 rows of work more for each doubling of the viewer's own rows. A resume passes all the table's writes.
[Joins to such a table](joins-to-others-offers-fall-behind.md) need an index of their own. `REVEALING` the indexed columns avoids the costs. A branch with two exclusions is a plain remainder, and scans.

**What the random test found.** In seed 250000296, a commit looked for a hidden row's partners although no topic was left in the group.

**Tests.** `the_offers_of_others_are_found_by_their_indexes` and the one before it, and the two random tests `..._where_rules_hide_rows_from_their_holders`, in `engine/views`.
