# A client that lagged could never unsubscribe

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** A view sent more than its link carried. Narrowing it got no answer, and the client was closed as `Lagging` again and again.

**Cause.** A node started no read while any frame waited for the socket.

**The fix.** A read waits only until the earlier answers have left.

**Tests.** `a_client_that_lags_can_drop_its_query`.
