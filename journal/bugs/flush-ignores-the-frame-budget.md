# A flush ignored the frame budget

Found by a model that tested the Rust and TypeScript SDKs, and by one that tested the clients for game engines (`flush-ignores-frame-budget`).

**How it showed.** With a budget of 2 ms, the flush at the end of a frame applied 250,000 rows. Every Bevy app did that.

**Cause.** `Pool::flush` served each waiting client in full.

**The fix.** It only sends. It reads only to tell whether the node is silent, and keeps what it read for the next poll.

**Tests.** `a_flush_applies_nothing_that_a_poll_has_left`.
