# A listener that only logged took purchases out of saves

Found by a model that tested the SDKs.

**How it showed.** A Bevy game logged events with `on_event`, and three purchases finished while a blocking request waited. The game recorded the first, saved and died. The second was never reported.

**Cause.** A `Connection` counted an outcome as had once any listener had heard it, though it still held that outcome for the next poll. A game without Bevy had the same fault.

**Fix.** The outcome stays in saves until a poll's handler has had it. That alone would stall programs that record in their listener and never poll, as an earlier changelog allows. So a heard outcome counts as had in three cases:
the program has never polled, the listener itself saves or acknowledges on hearing an outcome, or the program has acknowledged since and its calls would otherwise stall. The Bevy plugin says from the start that it polls. The third case [lost purchases](listener-drops-a-burst-of-purchases.md), and now leaves out saved calls.

**Cost.** A program that polls, records in its listener, and saves elsewhere before its next poll may be told an outcome again after a restart.

**The other SDKs**, by reading. Only Rust's `Connection` gives an event first to a listener and later to a handler. C uses the pool, which has no listener.

**Tests.** `a_listener_takes_no_outcome_from_a_program_that_polls` failed before the fix. The two others in `listeners.rs` cover programs that record in their listener.
