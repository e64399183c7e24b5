# Slow commits let calls overtake timers

Found by the simulator's seed 7241973 at ff6e7663, in the last check of 0.2.0. Logic ran while a timer was 1.56 s overdue, where the simulator allows 1.5. Seed 7273889 failed alike, at 1.52 s and with the same small window, and was not traced.

**Cause,** from the trace and the code. The seed lets the writer run only 512 bytes ahead of the log, and its lossy links made four commits in a row take 0.36 to 0.55 s.
The writer got a few turns after each, and other kinds of work presumably took them. Timers go before all else only after a single gap of over a second.

**Left.** Giving way to every timer that is a second overdue would hold all calls for as long as timers overload the writer. Adding up consecutive waits for the log may be better, but was not tried:
it was found too late to test a change to this rule. The simulator's limit stays.

**Test.** `slow_commits_let_no_call_overtake_a_timer_that_is_seconds_overdue` is expected to fail. It fills the turns with a thousand timers, where the seed has only a few.
