# A call overtook the raid that an overdue march had set

Found by a model that tested [the order of calls and timers](../overdue-timers.md).

**How it showed.** After an outage of 6 s, gold was banked before a raid that a march had set from its own due time.

**Cause.** Overdue timers were listed once, in the order of due times, so one that was set behind that point was missed.

**Fix.** The timers that an overdue one sets are looked at as it fires.

**Test.** `calls_wait_for_the_overdue_timers_that_overdue_timers_set`.
