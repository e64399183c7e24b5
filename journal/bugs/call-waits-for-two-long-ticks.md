# A call waited for two long ticks

Found by a model that tested declared deadlines on real nodes.

**How it showed.** Beside twelve repeating timers that each used up a deadline of 1 s, an HTTP call took up to 4 s. It goes to the writer twice, for the connect hook and for the call.

**Cause.** The call ran as soon as one tick had ended. But the next tick then began in the same slice, and a slice's records leave only when it ends.

**The fix.** After a long tick, the first slice that has done other work fires no timer. The longest wait became 2.1 s. No other option was tried.
In `./bench ticks`, two runs of each build on a busy machine differed too much among themselves to show a gain or a cost.

**Test.** `a_call_that_runs_between_two_long_ticks_is_logged_before_the_second` in `engine/writer/tests/all/ticks.rs`.
