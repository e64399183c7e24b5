# A retried pass ran beside the next, and outlived its timer

Found by a model that tested the operator's commands.

**How it showed.** After `timer retry`, two passes took rent at once, and one went on after `cx.cancel`.

**Cause.** The failure of a repeating timer gets an id of its own, and nothing tied it to the timer.

**Fix.** Counters of the engine do (`pass_order.rs`). One pass of a timer has the turn, and cancelling the timer cancels its retried passes. A failure that an earlier release stored has no such tie.

**Tests.** `retried_passes_and_their_timers_own_run_one_at_a_time` and `cancelling_a_timer_stops_its_retried_passes_and_leaves_nothing`.
