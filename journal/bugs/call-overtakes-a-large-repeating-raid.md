# A call overtook a large repeating raid

Found by a model that tested [the order of calls and timers](../overdue-timers.md).

**How it showed.** After one slow sync, a call ran before raids whose last ticks, 7 s earlier, had written 300 KB.

**Cause.** Such a tick was blamed for any later wait for the log.

**Fix.** It is blamed only for a wait that follows a large tick at once.

**Test.** `calls_wait_for_a_large_repeating_tick_that_did_not_cause_the_outage`.
