# Reordered unnamed fields swapped their values

Script: `reordered-variant-fields-swap-stored-values`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** `Offer(ItemId, Gold)` became `Offer(Gold, ItemId)`, and item 7 for 900 gold became item 900 for 7 gold.

**Cause.** Unnamed fields are matched by position, and a wrapper is described as what it wraps. The plan saw two changes of a number's type.

**Fix.** If an unnamed field takes a type that another gives up, the plan asks for `positions:` where rows or timers hold such values, and
for `clients:`. It says how to move the values: name the fields, with `#[was("0")]`. Such a call keeps no former signature. Moving the
values by their types was rejected, since two numbers may really have been retyped.

**Cost.** `(u16, u32)` to `(u32, u64)` asks too. Two wrappers of the same type can still change places unseen: that would take wrappers'
names in the schema, which no stored module has.

**Test.** `renames::unnamed_fields_whose_types_change_places_need_consent_or_names` in `engine/logic/tests/all`.
