# The index that a rule needs was outside the world's size

Scripts: `rule-index-kills-all-voters`, `publish-of-a-rule-kills-all-voters`, `publish-rebuilds-rule-index`. Found by a model that tested the core.

**How it showed.** For a rule's subquery on a column with no index, each node built its own. On voters of 1 GiB, ordinary calls killed all three while the world counted as 192 of its 512 MiB. So did one publish
of such a rule over 2.5 million rows. Both times they died again at each start. And any publish that changed the schema held every player for 4 s, while 3 million rows were indexed again.

**Cause.** The views kept that index, at about 280 bytes a row, and built it in one piece. The world's size, the plan of a publish and its preparation knew nothing of it.

| Option | Result |
| --- | --- |
| Leave it in the views, and add an estimate to the world's size | Only reasoned about. A second estimate, and it still needs its own way to be kept and prepared. |
| Have the plan write the index into the schema | Only reasoned about. Stored worlds would need the old code until their next publish, and a table with 16 indexes would be refused. |
| Refuse a rule that lacks its index | The manual allows it. |
| The table keeps it, as an index that follows from the schema | Chosen. It is counted, refused, prepared and kept by the code for declared ones, and the views' own is deleted. No format changes. |

The calls now end in `memory_full` at 1,510,000 rows, with 544 MiB used. The publish is refused, in its dry run too. The publish that adds a call holds calls for 1.6 ms.

**Cost.** The writer's copy of the world keeps the index too, so a call that changes those columns pays as for a declared one, and so do `backup` and `restore` in memory. That was not timed. A world with such a rule
counts as larger than it did, and may find itself near its limit. `state` now depends on `query`.

**Left.** A draft is made before the nodes know the new rules, so it gets the indexes that the old rules need. A publish that both rewrites a table and first needs an index on it builds that while calls wait, as it does an index on floats.
I took its memory to be in the plan either way, which was [wrong for a conversion](conversion-hides-a-rules-indexes.md).

**Test.** `the_index_that_a_rule_needs_is_counted_prepared_and_kept` in `crates/writer/tests/all/migrations.rs`. It fails when the tables get no such indexes.
