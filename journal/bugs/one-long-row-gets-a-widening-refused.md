# One long row got a widening refused for memory

**Found by** a model that tested publishes.

**How it showed.** A table had a million short rows, and a first one with 7,000 numbers. Widening those adds 49 KB, and was refused for lack of 152 MiB.

**Cause.** The plan multiplied each sampled row by a thousand, and refused on that guess. The samples for rewrites and new indexes did the same.

**Fix.** All three use one sample, which [leaves out rows that are too long to be typical](../one-admission.md#an-estimate-does-not-refuse-what-fits).

**Cost.** A publish that is a little too large is now refused only once it has used up its room.

**Test.** `a_dry_run_is_not_misled_by_one_long_row_by_short_first_rows_or_by_a_new_name`, and the random test beside it.
