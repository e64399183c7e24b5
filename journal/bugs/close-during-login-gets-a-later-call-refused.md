# A close during the login got a later call refused

Found by a model that tested the Rust and TypeScript clients.

**How it showed.** A TypeScript client that was ahead of its module was closed between its first Hello and the Welcome. It was started again, and made and saved a call while it connected. That call was refused as unknown.

**Cause.** After a `Goodbye`, the node may end the session right behind the Welcome, without the schema. The SDK took that Welcome, so later calls got numbers, and a save fixed them without a version.
C# took such a Welcome too, which the comparison of SDKs left out as a known difference.

**Fix.** Both ignore what such a connection brings, as Rust does.

**Cost.** None.

**Test.** The random traces of `compare-sdk`, which no longer hold that Welcome back.
