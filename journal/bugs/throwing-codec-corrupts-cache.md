# An exception in a result's codec lost a transaction

Script: `throwing-codec-corrupts-cache`. Found by a model that tested the C# SDK.

**How it showed.** A game read a call's result through `Timestamp.ToDateTime`, which throws on "never". The world had gold 40 and the cache 100 at
the same offset, for good, and the purchase was awaited without end.

**Cause.** The result is decoded between removing the request and committing its rows, and only a `DecodeException` was caught there.

| Option | Result |
| --- | --- |
| Have `Codec.Map` wrap what its functions throw | Not tried. It changes the exception that `Call` and `Encode` give a game, and misses `Record` and `Field`. |
| Decode when the game reads `Value` | Not tried. `Kind` would say `Committed` of a result that cannot be read. |
| Any exception makes the outcome `Undecodable` | Chosen. That kind means just this, and keeps the offset. |

**The same mistake.** A one-off query stayed open, and now fails alone. The codecs also run on the game's thread to compare a snapshot's rows and to apply a
splice, where an exception skipped the step. Whatever leaves a step now ends the connection, which drops what was staged, and stops the client as `Incompatible`.
TypeScript threw such an error out of the socket's listener, and now stops in the same way. Rust catches a panic around each row operation, and undoes the
transaction. A panic in its `fresh_token` counts as no answer.

Since nothing now escapes a step, the tests that feed damaged frames to C# and TypeScript also check that no client stopped on a foreign exception.

**Left.** By reading: a C# `Map` that throws nothing but does not give the same bytes back, such as a sorted set, spoils a value that is then spliced.

**Tests.** `ThrowingTests` in C#, `panics.rs` in Rust, and "a table definition that throws stops the client before the transaction" in TypeScript.
