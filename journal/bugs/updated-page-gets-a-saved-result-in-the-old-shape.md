# An updated page got a saved result in the old shape

Found by a model that tested the Rust and TypeScript clients.

**How it showed.** A page was closed with a saved call. A release renamed `gold` to `coins` in its result, and the reloaded page read `undefined` coins.

**Cause.** The TypeScript SDK read a saved call's result by the types in the save. It was never given the present bindings' calls.

**Fix.** The client takes `calls`, as it takes `tables`, and reads each saved result as the call that it has become.

**Cost.** A page must pass `calls`. At first the SDK gave the saved types without them, which left the bug in every page that overlooked the changelog.
`new Client` now throws if it gets `saved` without `calls`, even a `null`, so the mistake shows at the first start. Comparing the save with the world's types would have missed a page that is ahead of its module.

**Test.** `travels.rs` in `compare-sdk`.
