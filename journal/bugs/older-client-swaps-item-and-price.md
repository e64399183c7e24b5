# An older client sent its item as the price

A model that tested publishes and data found it. It is mended only in part.

**How it showed.** A publish turned `Offer(ItemId, Gold)` into `Offer(Gold, ItemId)`. Its plan said that older clients cannot read or call,
and took consent to stop them. They went on, and stored item 500 for 7 gold.

**Cause.** The plan only asked. A schema has no wrappers, so the types stayed equal.

**Fix.** The table's or call's `gone` lists the order that was given up. A Rust client that uses the game's own crate knows its wrappers,
and gets an error if it has that order. A rollback moves the mark. The first attempt left a connected client reading, since neither
the node nor its cache saw another shape. Now the mark makes both look again.

The plan no longer says "cannot" or "stops clients" for a swap. It says that they may mix up the values, and that names with `was` are safe.

**Still open.** Generated bindings, and so the finder's script, which uses TypeScript. For the two releases, `worldkeep generate` writes the
same bytes in Rust, TypeScript, C# and C++. An older and a newer client can thus be one program but for the order of two numbers, and
`[7, 500]` is a valid offer from either. Whatever a node or an SDK does to one, it does to the other. So the bindings must change first:

| Option | Result |
| --- | --- |
| Bindings carry each tuple's order, and every SDK checks the mark | Not built, for lack of time. It is the next step, but cannot stop clients that have already shipped. |
| Newer clients state their order, and nodes refuse all others | Not built. It would stop shipped clients too, and needs a change of the protocol. |
| Refuse the publish | Not built. Widening `(u16, u32)` to `(u32, u64)` gives the same sign, and a rollback across a swap would be refused. |

Nor is a client stopped if its tuple has none of the game's own types, if the table or call still has that order elsewhere, or if its wrappers
were renamed or moved between its release and the swap.

**Cost.** A mark for each swap. The table's subscribers get their rows again.

**Test.** `unnamed_fields` in `engine/logic/tests/all`, where `older_generated_bindings_are_stopped_after_consent_to_a_swap` is expected to fail,
and those named `a_former_order_of_unnamed_fields` in the client and the views.
