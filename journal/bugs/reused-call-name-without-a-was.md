# A first-release client still reached the call that took its name

The model that mended `reused-name-makes-an-older-client-spend-another-currency` left this open. It is now mended in part.

**How it showed.** `buy` became `pay`, and a new `buy` spent the premium currency. The first client reached it if it used the module's own Rust types, or once
`pay` had lost its `was`.

**Cause.** Both releases say `buy`. Only the `was` of the later one tells its clients from the first ones, and a call's own type could not see another call's `was`.

**Fix.** `module!` tells each call whether another says that it had its name. A publish needs consent if the renamed call could say so and does not.

**Still open.** If `pay` is dropped, the new module can have the first one's very schema, as it does in a rollback. Their bindings are then the same bytes, and no
node or SDK can treat them differently. If `pay` is renamed again or closed to players, bindings could differ, by a hash of their release's calls. That was not built.
SDKs of a7d56ffb and HTTP callers go by the name alone. Each of these publishes needs `clients:` consent.

**Test.** `older_clients` in `engine/logic/tests/all`. What is open is an expected failure in `crates/client/src/catalog.rs`.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
