# A client that had been stopped spent the premium currency

A model that tested a game's releases found it.

**How it showed.** `gold` became `coins` and then `copper`, and a later release added a new `gold`. No plan asked. The first client showed and spent
the new `gold`, and so did the second once `copper` had lost its `was`.

**Cause.** The plan asked about a reused name only while the running module had it as a `was`. Calls' names had the same gap.

**Fix.** The world remembers each `was` that is removed, with its depth in its table or call. A publish that brings such a name back needs `clients:`
consent, unless it undoes the rename. So does one that brings back a call's or a table's former name.

**Still open.** After that consent, those clients take the new field for theirs. The second one has the very columns of a client that has shipped
ahead of a rename of the new `gold`, so no SDK can refuse one and serve the other. The plan says so. It does not ask if a7d56ffb removed the `was`,
if a parameter's call has been renamed since, or if a [dropped name](dropped-columns-name-comes-back.md) returns with the same type and default.

**Cost.** The plan may ask needlessly when another struct at the same depth gains the name.

**Test.** Those named `former_name_is_reused_only_with_consent_after_its_was_is_gone` in `engine/logic/tests/all/older_clients.rs`, and an expected failure after them.

**A regression that stays.** A model that tested the fix renamed a field, undid that, and dropped it. Undoing the drop then asked for consent, since the world never forgets a former name.
That only costs a question, so the fix was kept. `undoing_a_drop_asks_nothing_after_a_rename_that_was_undone` is expected to fail.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
