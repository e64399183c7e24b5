# An older Rust client stored `Unknown` over an item

Script: `older-rust-client-stores-unknown-over-an-item`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** A client read a new `Crossbow` as `Unknown`, and sent its hotbar back in another order. The world stored `Unknown`.

**Cause.** The stand-in was sent as an ordinary variant, since the world has one of that name.

**Fix.** Such a call is refused as `UnknownCall` while the world has variants that the client lacks. Refusing it always would also bar a
deliberate `Unknown`. The C library shares this code. TypeScript and C# keep the variant's name, and were right.

**Cost.** Shipped Rust clients behave as before, since the world cannot tell what they meant.

**Test.** `crates/schema/tests/versions.rs`.
