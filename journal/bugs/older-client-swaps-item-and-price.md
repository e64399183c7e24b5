# An older client sent its item as the price

A model that tested publishes and data found it. It is mended for clients that are built from now on.

**How it showed.** A publish turned `Offer(ItemId, Gold)` into `Offer(Gold, ItemId)`. Its plan said that older clients cannot read or call,
and took consent to stop them. They went on, and stored item 500 for 7 gold.

**Cause.** The plan only asked. A schema has no wrappers, so the types stayed equal.

**Fix.** Bindings in every language have a mark for each tuple: a hash of its place and its fields' Rust types. A Rust client with the game's own
wrappers works it out. A swap puts the old mark in the table's or call's `gone`, and a client that has it gets an error. A rollback moves the mark.

| Attempt | Result |
| --- | --- |
| Only a mark in `gone` | A connected client read on, since neither the node nor its cache saw another shape. Now the mark makes both look again. |
| A mark without the place | A later publish cleared it by using the old order elsewhere in the table. |
| Only the running release's mark | A client from before a wrapper's rename got through. The world now remembers which marks stood for one order. |
| Bindings from a running world number their order by that world's swaps | Built and removed. Bindings from a fresh development world would have been stopped in production. The world now lists its present marks. |
| No mark for a module of a7d56ffb | A rollback to it across a swap left the wrong clients stopped, as a model that tested this mend found. Such modules now count as one order. |
| Clients need a mark that the world has run | Not built. A client that ships ahead of a wrapper's mere rename would be stopped. |
| Newer clients state their order, and nodes refuse all others | Not built. It needs a change of the protocol, and would shut out every HTTP caller for good. |
| Refuse the publish | Not built. A rollback across a swap would be refused too. |

**Still open.** HTTP callers, bindings of a7d56ffb, and types that are neither generated nor have the game's wrappers. They say the same in both releases,
and `[7, 500]` is a valid offer from either. The plan says so. Plain numbers that all widen or stay, as `(u16, u32)` to `(u32, u64)`, stop nobody.
Nor is a client stopped if the world never ran its marks. If the first publish after a7d56ffb is the swap, the world takes the new order for the old module's.
A newer client that loads an older one's save reads a finished call's result by position.

**Cost.** About 30 bytes for each tuple in a schema and in a subscription's shape. Renaming a wrapper changes the bindings. After a swap, the table's
subscribers get their rows again, and the call is refused if it comes from a save that has none of its ids, since a save has no marks.

**Test.** `unnamed_fields` in `engine/logic/tests/all`, where each open case has one that is expected to fail,
and those on a former order in the Rust, TypeScript and C# clients.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
