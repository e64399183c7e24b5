# Slow searches stalled other players' logins

**Found by** a model that tested [the bound on long reads](a-few-large-reads-pass-a-small-voters-memory.md), which caused it. No release has it.

**How it showed.** Three guests each gathered 14 MB, and then searched for minutes. Players with 2 MB of rows were not served meanwhile.

**Cause.** The one read that could pass the share kept that right to its end.

**Fix.** After a second, it gives way to any that has had less than an eighth of its work, and begins again.

**Cost.** While the share is spent, a read of many seconds may begin several times.

**Test.** `large_reads_that_take_seconds_give_way_to_a_quick_one_and_still_end` in `engine/views/tests/read_memory.rs`.
