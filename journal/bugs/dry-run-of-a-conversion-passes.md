# A conversion's dry run passed, and its publish was refused

**Found by** a model that reviewed the estimates of memory.

**How it showed.** A conversion gave each row its own value in an indexed column. The dry run passed, and the publish then ran short of memory.

**Cause.** A dry run ran no conversion, and indexed a sample of the old rows in place of the new ones.

**Mend.** It now converts that sample, and indexes what comes out. A conversion that fails on one of those rows fails the dry run too.

**Cost.** A dry run holds the writer for about a thousand conversions of each such table, and stops after 50 ms. It still goes by a sample, and says so.

**Test.** `a_dry_run_counts_an_index_on_values_that_its_conversion_changes`.
