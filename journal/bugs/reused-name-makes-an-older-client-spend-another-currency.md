# A reused name made an older client spend another currency

Script: `reused-name-makes-an-older-client-spend-another-currency`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** Release 2 renamed `gold` and `buy`, and release 3 gave both names to a premium currency. The plan said nothing. A client
of release 1 showed and spent the premium currency.

**Cause.** Clients prefer a present name to a former one. The plan looked only for a `was` that had been removed, not for one that a new
name hides. The SDKs refused reused names of fields, but not of columns.

**Fix.** The plan resolves each running `was` in the new schema as a client would, and asks for `clients:` if it leads elsewhere. That
covers columns, fields, variants, parameters and calls. The SDKs stop at a reused column when they are sent both columns.

**Cost.** A row type that has the reused column must also have the renamed one, or not select it. After consent, this release's SDKs refuse
the older client's `buy`, while [the `was` stays](../marks-in-gone.md). So a game that reuses a call's name must generate its bindings again.

**Test.** `older_clients` and `random_names` in `engine/logic/tests/all`. The Rust client's is in `crates/client/src/cache/mapping.rs`.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
