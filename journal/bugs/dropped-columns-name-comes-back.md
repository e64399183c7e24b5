# A client that a drop had stopped read a new column as its own

A model that tested the mends for shipped clients found it. It is mended in part.

**How it showed.** A publish dropped `gold`, with consent to stop its clients. A later one added a new `gold` and asked nothing. Those clients played
again, and showed the new value.

**Cause.** The world remembered only the names that a rename had freed.

**Fix.** It also remembers each column, field and parameter whose drop stopped clients, and the types and defaults that it had. If the name returns
with another type or default, the plan needs `clients:` consent. Such a column had no `#[default]`, and a new one usually has one.

| Attempt | Result |
| --- | --- |
| Ask at every return | Not built. Each rollback of a drop would ask. |
| Compare only with the field as it was dropped | Not built. A rollback to before a number was widened would ask. |
| Compare with all that the field has been | Chosen. It fails for a new `gold: Option<u32>` after an old one: that module can be the earlier one byte for byte, so no rule can ask about it and spare the rollback. |

**Still open.** That case, and for the same reason a dropped table's or call's name. After consent, the stopped clients take the new field for theirs.

A model that tested the fix found two more ways. A rename onto the dropped name asked nothing, and now does (`a_rename_takes_a_dropped_name_only_with_consent`).
And a nested name is forgotten once what held it is renamed, which stays open with an expected failure. The world keeps only a hash of its path, which no rename can carry.

**Cost.** A counter or two for each field that is dropped or retyped. Undoing a drop asks if the column gains a default on the way, or gets a type
that it had only while a7d56ffb ran the world.

**Test.** `a_dropped_columns_name_is_reused_only_with_consent` and the three after it in `engine/logic/tests/all/older_clients.rs`. The last is expected to fail.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
