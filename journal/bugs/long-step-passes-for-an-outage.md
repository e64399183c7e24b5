# A long step passed for an outage, and players waited for every timer

Found by a model that tested declared deadlines on real nodes.

**How it showed.** Twelve one-shot timers with `deadline_ms = 1000` each looped for ever. A player's call waited 12 s, and its HTTP request timed out. Beside twelve such repeating timers it waited 4 s at most.

**Cause.** A declared long call is no outage, but only ticks and requests were excused. A retry and a job's step take another way. After one of those the writer
had not looked at its timers for a second, and so fired all that were due before any call.

**The fix.** Steps are excused by the same function. No other option was tried. With [one more mend](call-waits-for-two-long-ticks.md), the longest wait became 3.1 s.

**Test.** `a_long_step_is_no_outage_after_which_all_timers_go_first` in `engine/writer/tests/all/ticks.rs`.
