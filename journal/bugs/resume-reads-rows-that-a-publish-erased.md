# A resume read rows that a publish had erased

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** A publish made a table public, and its hook removed a sealed bid. Eve resumed from the offset before, with a query of events that overflowed
if the bid was at least her guess. `has_all_events` gave her the amount in twenty tries.

**Cause.** Missed events were bound at the offset before the publish, under the rules after it.

**Fix.** Events need no view from before their commit. At the start of a table's history, `MissedEvents` binds its queries after the next commit, and tries that
commit's events against them. So the publish's own events still arrive. Starting one offset later would have lost them.

**Cost.** None.

**Test.** `missed_events_are_not_bound_to_rows_that_a_publish_erased` in `engine/views`, which failed before.
