# Steps expired after a short sleep

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** After a sleep of 5 s, every step was refused as expired until the next `Ping`.

**Cause.** The steady clock stood still, and only a sleep of over 90 s was noticed.

**The fix.** What the time of day gains is added to the upper bound, so calls wait for a `Pong`. That is also right if the time of day was only corrected.

**Tests.** `slow_polls_and_sleeps_are_measured_away_before_a_deadline_is_converted` in the Rust client, and its twins in TypeScript and C#.
