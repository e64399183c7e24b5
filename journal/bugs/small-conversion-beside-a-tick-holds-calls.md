# A small conversion beside a tick held calls for a minute

**Found by** a model that tested the mends of the writer.

**How it showed.** A tick moved 250 rows every 50 ms while a publish converted them. Calls waited for 56 s.

**Cause.** The mend of slow conversions gave every such table a draft, and a draft converts each written row again.

**Fix.** A small table is converted ahead without a draft. The publish itself converts the rows that were written since.

**Test.** `a_small_table_that_keeps_being_written_is_converted_twice_at_most` in `engine/writer`.
