# A publish took memory that its plan had not counted

Scripts: `conversion-hides-a-rules-indexes`, `large-module-passes-the-memory-limit`. Found by a model that tested the operator's tools.

**How it showed.** One release converted a table of 1.6 million rows, and had three rules that needed indexes on it. The dry run passed. The primary ran out of memory, the request went to
the next primary, and that died too. And a module with 24 MiB of maps took a world from 102 to 150 MiB, of a limit of 128, so that its own backup was refused.

**Cause.** The plan cannot sample what a conversion makes, so it took the old table's size. The draft lacks the new rules' indexes, and the second plan skips a table that has a draft. So the migration built
them, and looked at their size only afterwards. The module was part of the world's size, but of no plan.

| Option | Result |
| --- | --- |
| Sample the draft in the second plan | Only reasoned about. One more estimate, which rare long keys would defeat. |
| Build the indexes on the draft, in steps | Only reasoned about. It needs a new record, or a new meaning for one, which older nodes would refuse. |
| Count each index as the migration builds it, and stop at the room | Chosen. It covers every index that is still missing, whatever the reason. |

`World::migrate` runs only on the primary. It now builds a missing hash index 256 slots at a time, and measures an ordered one by a pass before it builds it. Replay is as it was. The function that
gives a publish its room takes off what the module grows by, so the dry run, the preparation and the hook all see it. A module that cannot fit is refused before it is staged.

The first publish now fails with nothing changed once its indexes pass the 30 MiB that are left, and the second is refused, in its dry run too: 48 MiB, with 9 left.

**Cost.** One more pass over a table that gets an ordered index while calls wait; not timed. A full world takes a larger module only if it grows by less than 1/512 of the limit. The dry run of a
conversion can still pass where the publish then fails, and calls wait while the indexes fill the room. `a_dry_run_counts_a_rules_index_on_a_converted_table`
is expected to fail for that. An index's size depends on what the conversion makes, and a guess would refuse publishes that fit.

**Tests.** `a_rules_index_on_a_converted_table_is_counted_as_it_is_built` and `what_a_module_grows_by_counts_against_its_publish`, in `crates/writer/tests/all/migrations.rs`. Each fails with its
count taken out. `an_index_that_is_built_within_a_limit_stops_just_past_it`, in `crates/store/tests/model.rs`, shows that the building stops.
