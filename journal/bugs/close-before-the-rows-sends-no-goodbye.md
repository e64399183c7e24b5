# A close before the first rows sent no Goodbye

Found by a model that tested the SDKs as a game uses them, with `close-while-loading-does-not-log-out`, after an earlier lead.

**How it showed.** A TypeScript client subscribed to 12 MB of rows, and closed once it was welcomed. Its player stayed online for 10.1 to 10.5 s.

**Cause.** All three SDKs said goodbye only when live. A node takes a `Goodbye` from the Welcome on.

**Fix.** They now say it from the Welcome on, and wait for the node to close as a live client does. The same player is logged out after 0.2 s, or after 1.5 s on a link of 200 KB/s.
Dropping the socket right after the `Goodbye` was not built: with rows unread it is reset, and the node might not read the message.
The Rust client took any closing connection for one that has its rows. A heartbeat would then have moved a stale cache's offset, so it now keeps that apart.

**Cost.** Such a `close` takes up to the usual patience of 1.5 s, where it returned at once.

**Before the Welcome.** At first a node took no message before its Welcome, so a client that closed then left its player online for the grace period. Waiting for the Welcome
could take an election, and a closing tab cannot wait at all. So a node now takes a `Goodbye` from the Hello on. It lets the login go on, since only that can end a session which
the Hello resumes, and then ends it. A socket that closes first counts as a logout too. A client that has no connection cannot say anything, and its player leaves after the grace period.

**Tests.** `closing_before_the_rows_says_goodbye_and_leaves_the_cache_at_its_offset`, `closing_before_the_welcome_says_goodbye`, their likes in TypeScript and C#, and
`a_goodbye_before_the_welcome_leaves_nobody_online`.
