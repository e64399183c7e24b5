# A filtered feed skips commits, or stops matching, in silence

**Found by** a model that tested the operator's tools.

**How it showed.** `changes --call enter --after N --follow` ran on past commits that a purge had taken, and past a restore that had erased offset N.
`--term` was refused beside a filter. A feed with `--where` matched nothing more once a publish had dropped its column.

**Cause.** Filters had their own loop. It lacked the checks of the offset and the term, and kept its other findings for the command's end.

**Fix.** [One cursor](../filtered-reads.md) checks the range and the history for every replay, and the filters sit on top of it.

**Cost.** A search whose start is gone prints nothing, where it printed the rest and then failed. A replay with filters copies the selected tables at a publish.

**Tests.** `a_filtered_read_equals_the_filtered_feed_or_fails_before_it_passes_a_gap` and `a_running_feed_ends_at_the_publish_that_drops_the_column_of_its_condition`.
