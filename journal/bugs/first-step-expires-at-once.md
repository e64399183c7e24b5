# A game's first step expired at once

Found by a model that tested a record of requests against every promise.

**How it showed.** After a loading screen that polled twice a second, a call with 300 ms was refused after 10 ms.

**Cause.** Three `Pong`s had seemed slow, so the client took the link to be that long.

**The fix.** If the bounds are wide, a client's first expiring call waits for up to two more `Pong`s, and `Ping`s go along with other messages every second. Pinging unasked while they are wide would load a node most when it is slow.

**Tests.** `slow_polls_and_sleeps_are_measured_away_before_a_deadline_is_converted` in the Rust client, and its twins in TypeScript and C#.
