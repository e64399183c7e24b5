# A search loses track of a call, a table or a row

**Found by** a model that tested the archive.

**How it showed.** Each of these searches ended with status 0. One by a call's name showed only the commits on one side of its rename. One by a table's later
name showed nothing. One by the key `[1, 2]` showed one row before a publish that reordered the columns, and another row after it.

**Cause.** A search read its texts anew under each schema, and had only some of the plain feed's checks.

**Fix.** The index and the replay [share the plain feed's selection](../filtered-reads.md), and a call is followed by the same rules. The index
has no modules, so it maps a key's columns by their names and their `was`.

**Cost.** A search by a call's later name fails if it starts before the rename, and gives the name that finds all.

**Tests.** `a_filtered_read_equals_the_filtered_feed_or_fails_before_it_passes_a_gap` and `a_search_by_key_keeps_to_one_row_as_the_feed_does`.
