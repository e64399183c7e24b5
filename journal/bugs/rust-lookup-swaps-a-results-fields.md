# A look-up swapped a result's fields

Found by a model that tested the Rust and TypeScript clients.

**How it showed.** A publish reordered a result's fields. A Rust client's call gave 100 gold and 2 gems, and its look-up gave 2 gold and 100 gems.

**Cause.** The node named the result's version, and the client dropped that. Rust, Bevy and C handed over bare bytes in the world's types.

**Fix.** A look-up gives a `LookedUp`, whose `result` uses the same reader as a finished call. C converts to the bindings' types, and names the call.

**Cost.** Rust code that matches on a look-up's answer no longer compiles, and needs `found.result::<C>()` or `found.found`.

**Tests.** `travels.rs` in `compare-sdk`, and the scenario `14-look-up-across-releases`, which every SDK plays.
