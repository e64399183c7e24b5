# One chain of timers let calls overtake all raids

Found by a model that tested [the order of calls and timers](../overdue-timers.md).

**How it showed.** On slow disks, one timer that set its own successor ended the wait for 60,000 unrelated raids. The script showed it only once, and the test below always did.

**Cause.** Generations were counted once for all timers.

**Fix.** Each timer that an overdue one sets has its own count.

**Test.** `one_endless_chain_lets_no_call_overtake_other_timers`.
