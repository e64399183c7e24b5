# Moves hung in a nearly full world

Found by a model that tested clients through restores, losses and full worlds.

**How it showed.** In a game that acknowledges by hand, about the 197th move got no outcome.

**Cause.** The writer leaves a request unread past its stream's ration, and the SDKs freed nothing below 256 outcomes.

**The fix.** Once a request has waited a second, each SDK frees all the outcomes that nobody wants.

**Tests.** `a_call_that_has_waited_a_second_frees_the_outcomes_that_nobody_wants` in Rust, and "an unread outcome without a label is acknowledged once a call has waited a second" in TypeScript.
