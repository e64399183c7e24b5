# A close before the first rows sent no Goodbye

Found by a model that tested the SDKs as a game uses them, with `close-while-loading-does-not-log-out`, after an earlier lead. **It is open for a close before the Welcome.**

**How it showed.** A TypeScript client subscribed to 12 MB of rows, and closed once it was welcomed. Its player stayed online for 10.1 to 10.5 s.

**Cause.** All three SDKs said goodbye only when live. A node takes a `Goodbye` from the Welcome on.

**Fix.** They now say it from the Welcome on, and wait for the node to close as a live client does. The same player is logged out after 0.2 s, or after 1.5 s on a link of 200 KB/s.
Dropping the socket right after the `Goodbye` was not built: with rows unread it is reset, and the node might not read the message.
The Rust client took any closing connection for one that has its rows. A heartbeat would then have moved a stale cache's offset, so it now keeps that apart.

**Cost.** Such a `close` takes up to the usual patience of 1.5 s, where it returned at once.

**What is left.** A node takes no message before its Welcome. A client that closes then would have to wait for it, through an election perhaps, which was not tried.
Its player is logged out after the grace period, as after a close between two connections.

**Tests.** `closing_before_the_rows_says_goodbye_and_leaves_the_cache_at_its_offset`, and its likes in TypeScript and C#. `closing_before_the_welcome_says_goodbye_once_that_comes` is expected to fail.
