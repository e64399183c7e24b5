# Closing a client while it connected panicked

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** A Rust client that was closed just after its Hello panicked. TypeScript and C# sent a Goodbye that the node took for a broken piece.

**Cause.** A message after the Hello needs the keys of the datagram path, and a Goodbye may come before those.

**The fix.** It goes as on a plain connection, and the node accepts that. Holding it for the keys would have lost the logout of a client that is dropped.

**Tests.** `a_client_logs_out_before_it_has_heard_its_node`.
