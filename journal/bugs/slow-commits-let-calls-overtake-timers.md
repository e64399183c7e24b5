# Slow commits let calls overtake timers

Found by the simulator's seed 7241973 at ff6e7663, in the last check of 0.2.0. Logic ran while a timer was 1.56 s overdue, where the simulator allows 1.5. Seed 7273889 failed alike, at 1.52 s and with the same small window, and was not traced.

**Cause,** from the trace and the code. The seed lets the writer run only 512 bytes ahead of the log, and its lossy links made four commits in a row take 0.36 to 0.55 s.
The writer got a few turns after each, and other kinds of work presumably took them. Timers go before all else only after a single gap of over a second.

**Fix and test.** It was left at first, and [mended once it had been shown on real nodes](call-overtakes-a-raid-by-seconds.md). By then other changes had moved both seeds off it.
