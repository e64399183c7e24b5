# A join to a table with a remainder is quadratic

**Partly mended.** **Found by** a model that tested [searches that skip hidden rows](../searches-skip-hidden-rows.md), with a game written for the release before.

20,000 units are visible by their distance from the viewer, and have an index on `zone`. `SELECT * FROM zone WHERE id IN (SELECT zone FROM unit)` over 1,100 zones
took 0.01 s in that release, and 3 s now. `JOIN`, `NOT IN` and a join of the units to themselves took 2.4 to 2.7 s. With `REVEALING zone` they took 0.03 s.

**Cause.** The index on `zone` may not steer past the remainder, so each zone's search for a partner passed all units. Starting from the units did not help,
since each zone that they led to was then tried against the link again.

**Mend.** If a search for one row's partners cannot be narrowed, one pass lists the values of all visible partners, and the rest of the read looks in that list.
Those four queries now take 0.01 to 0.03 s.

| Option | Why not |
| --- | --- |
| Plan such a subquery as followed | Its values would count toward the limit of 4,096 keys, so queries that worked would be refused. |
| Skip the link from which the read started | It does nothing for `NOT IN`, a second link, or two tables that both have remainders. |

**Left.** The list lasts for one read. 
A query's list on such a column now becomes one test at binding. But each key of a *joined* table is still a search of its own: a join to zones of 50 kinds passed the units 50 times, in 0.2 s against 0.03 s.

On real nodes, 200 watchers each saw 50 of 40,000 units, for which the rule's ordered index passed 1,000. These are for 500 writes to the joined table in under 2 s, one run each, on a busy machine.

| Rule | The thread's CPU | A watcher's longest call |
| --- | --- | --- |
| A distance, in the release before | 0.06 s | 0.02 s |
| A distance | 4.7 s | 5 s, and 182 snapshots |
| The same with `REVEALING` | 0.08 s | 0.06 s |
| The same with a hash index on the cell | 0.13 s | 0.02 s |

The first guess was that these permits took too long to list, but six times the allowance changed nothing. Permits without keys were never listed, since each
written row would then be tried against all of them.

**Second mend.** Permits are filed by their ranges, as topics are, and list their joined values. A commit searches only for the watchers who list the written value, and once for each.
In the views' benchmark `distance`, which is like that run, 500 writes take 0.46 s of CPU. The first two permits are never listed, so each write still searches under those.

**Test.** `a_join_passes_a_table_with_a_remainder_only_a_few_times` and `a_write_to_a_joined_table_searches_only_near_those_who_see_a_partner`, in the views' `rule_indexes.rs`.
