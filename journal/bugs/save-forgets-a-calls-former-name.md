# A save forgot a call's former name

Found by a model that tested the Rust and TypeScript clients.

**How it showed.** A client was ahead of a module that renamed `buy` to `purchase`. Its saved purchase was refused as unknown after a restart. The old client's saved purchase was `Undecodable` for it.

**Cause.** A save keeps a call's name but not its `was`. The readers did not compare a saved name with the bindings' `was` either.

**Fix,** in every SDK. A saved call whose name the world lacks is found by its id, which a world never gives to another call. The readers accept the bindings' former name, unless that was reused.
Saving `was` was the other option. It needs a new field, and would not mend the saves that exist.

A model that tested this fix found that TypeScript gave a result in its saved shape if the world had renamed the call once more than the page. It now also
looks for the saved name among the bindings' former names.

**Cost.** None.

**Test.** `travels.rs` in `compare-sdk`, whose releases sometimes rename the call, and the last test of TypeScript's `reused-names.test.ts`.
