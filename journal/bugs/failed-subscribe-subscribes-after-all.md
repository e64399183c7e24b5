# A subscription that had failed took effect

Found by a model that tested the mends of the SDKs.

**How it showed.** A blocking Rust client's `subscribe` failed for a refused token or a timeout. Its rows came after the next connection, under an ID that the game never got.

**Cause.** The change stayed queued.

**The fix.** `subscribe` queues a drop behind it. TypeScript and C# forget their changes at a stop, and leave the game a handle after a timeout.

**Tests.** `a_subscription_that_timed_out_is_not_asked_for_later`.
