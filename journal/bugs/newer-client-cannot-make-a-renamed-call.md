# A newer client could not make a renamed call

Script: `newer-client-cannot-make-a-renamed-call`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** A client with `#[call(was = "buy")] purchase` got `UnknownCall` from the older world.

**Cause.** Bindings did not carry a call's `was`.

**Fix.** They do, and each SDK falls back on it, unless the world says that [the name is reused](../marks-in-gone.md).

**Cost.** Bindings must be generated again.

**Test.** `catalog` in `crates/client/src`, `reused-names.test.ts`, `RenameTests.cs` and `crates/codegen/tests/awkward.rs`.
