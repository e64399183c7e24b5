# A new client was ready without rows

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** After `WorldProvider` got another client, one committed render had `isReady` and an empty cache.

**Cause.** An answer was matched by its query alone.

**Fix.** It is matched by its client too. A subscription is also not ready while the cache has no snapshot, as between two worlds.

**Test.** "a new client is not ready by the last one's answer", and "a subscription is not ready between two worlds".
