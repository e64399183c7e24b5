# A save locked its player out after a loss

Found by a model that tested clients through restores, losses and full worlds.

**How it showed.** `accept-loss` erased one rejection. Every load of a later save then stopped as `Malformed`.

**Cause.** A save's `settled` stops before an untaken outcome, so the node could not see that the stream had lost one. The client then skipped a number.

**The fix.** At a Welcome, a client whose numbers do not follow on from `next_sequence` acts as after `OtherWorld`.

**Tests.** `a_save_that_is_ahead_of_its_stream_gives_the_stream_up` in the Rust client, and its twins in TypeScript and C#.
