# On slow disks, calls overtook raids by ten seconds

Found by a model that tested what the project admitted, starting from [a seed of the simulator](slow-commits-let-calls-overtake-timers.md).

**How it showed.** With syncs of 400 ms and 20,000 raids, gold was banked up to 9.8 s after its raid was due.

**Cause.** Only a single gap of over a second between two slices counted as an outage.

**Fix.** [Each one-shot timer's wait counts from its due time.](../overdue-timers.md)

**Cost.** On such disks, calls wait until the burst has fired.

**Tests.** `slow_commits_let_no_call_overtake_a_timer_that_is_seconds_overdue`, which was expected to fail, and `a_burst_of_timers_takes_turns_with_calls_until_short_pauses_add_up_to_a_second`.
