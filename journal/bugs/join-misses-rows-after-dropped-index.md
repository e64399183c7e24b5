# A join missed rows after an index was dropped

**Found by** a model that tested the core's reads at a7d56ffb.

**How it showed.** Items had the rule `owner = :viewer AND EXISTS (an open season)`, and 24 players watched a join on them. A publish
only dropped the index on `item.season`. From then on the 17th and later subscribers missed transactions for good.

**Cause.** Indexes decide how a rule is planned. Without that one the season is followed and is no longer a hint, so the world dropped
the hint's log. But `Alterations` took indexes to decide only speed, and kept the old plans. Their hint fell back on a search.
`Permits::note` made that with the commit's budget of 0, and took the row for hidden. Only permits after the 16th list their values.

**Fix.** `Alterations` compares how both catalogs planned each rule. Connections that read a table whose rule is planned in another way are
planned again. The history stays, so they get every transaction and event, and no snapshot. The commit's own budget no longer has a limit,
so no look-up under it can read as "hidden". `Apart::set` used the same budget.

**Not chosen.** Counting the table as altered would have cost those who are behind their caches and perhaps events. A budget alone would have
left plans whose indexes are gone.

**Cost.** After such a publish, those connections catch up in slices once.

**Test.** `oracle::index_changes` in `engine/views` plays random changes of indexes with 3 or 30 clients, and compares them with a node that has just
loaded the world. Without this fix seed 12 gives a wrong cache. Seeds 0 to 599 pass.
