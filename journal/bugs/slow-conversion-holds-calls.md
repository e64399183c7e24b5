# A slow conversion held every call for seconds

Script: `slow-conversion-holds-calls`. A model that checked the faults that the project had admitted found it.

**How it showed.** At 10 ms a row, calls waited about 3 s again and again, and the command reported 2.2 ms. If keys changed, an interrupted publish
held the world for 26 s more.

**Cause.** A step was 256 rows whatever they took. A small table, or one whose keys changed, was converted at once.

**Fix.** A step ends by time, after any row. Every conversion is prepared. If it changes keys, the primary still runs it in steps and keeps the rows,
and the publish converts only those that were written since.

**Cost.** A clock reading for each converted row. A change of keys takes longer in all, and calls still wait while its rows are put in place.

**Test.** `a_slow_conversion_holds_calls_for_a_few_rows_at_most_and_misses_no_write` in `engine/writer/tests/all`.
