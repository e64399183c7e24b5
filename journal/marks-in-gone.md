# Marks in a schema's `gone`

**The problem.** Import must know that a rename came with a conversion. An SDK must know that a call's name once meant another call.

| Option | Result |
| --- | --- |
| A new attribute | Only reasoned about. A voter of the last release drops it when it encodes the schema again, and its checksum then differs. |
| Take the `was` out of the world's schema | Only reasoned about. The planner and shipped clients go by it. |
| A counter, as for the planner's own facts | Clients cannot read counters. |
| A string in `gone` that no name can be | Chosen: `converted:gold` and `reused:buy`. Earlier nodes keep it, and shipped clients never match it. |

A reused name needs a word from the client too, since the first release and the third both say `buy`. So bindings say when their own release reuses
the name. Without that, a name which two of the world's calls answer to is refused, unless the request already has an id.

Three clients still reach the new call, once the publisher has consented: one with an earlier SDK, one that uses the module's own Rust types, and any
first-release client once the `was` is removed, which cannot be told from a client of that later release.
