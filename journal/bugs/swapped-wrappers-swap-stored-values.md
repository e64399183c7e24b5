# An item's number became its price

A model that mended `reordered-variant-fields-swap-stored-values` found what its mend left open.

**How it showed.** A publish turned `Offer(ItemId, Gold)` into `Offer(Gold, ItemId)`, where both wrap a `u32`. The plan said that the schema stays the
same, and item 7 for 50 gold became item 50 for 7. Tuples, timers' arguments, and older clients' arguments and results fared alike.

**Cause.** Unnamed fields are matched by position, and a wrapper is described as what it wraps.

**Fix.** A module describes each unnamed field with `type_name` of its Rust type. If one field gives up a name that another takes, the plan asks for
`positions:` or `clients:`, the call gets a new id without former signatures, and a conversion may run. The parameter of a conversion was never
checked for this, and now is.

| Option | Result |
| --- | --- |
| Move the values by their wrappers | Not built. `(Gold, Gems)` to `(Coins, Gold)` may be two renames, and shipped clients would still go by position. |
| Keep the names in the world's schema | Not built. A rename would change the schema, and bindings would split `Range<Gold>` from `Range<Level>`. |
| Keep them only in the module's description | Chosen. The planner has the running module's too. Fields that differ only in them are equal. |

**Cost.** An earlier version's module names no wrappers. So the first publish after it asks wherever only wrappers tell two fields apart, even if nothing
has moved. Earlier nodes refuse a new module that has unnamed fields. A swap that also renames both wrappers looks like a rename.

**Test.** `unnamed_fields` in `engine/logic/tests/all`.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
