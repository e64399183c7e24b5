# Reading a result across releases

**The problem.** Five bugs had one cause: what a program read depended on how its call had travelled. Each SDK had a decoder for live calls, one for saved calls and one for look-ups, and only the first knew both the result's version and the bindings.

- [A look-up swapped fields](bugs/rust-lookup-swaps-a-results-fields.md).
- [A saved result had the old shape](bugs/updated-page-gets-a-saved-result-in-the-old-shape.md), or [was not found under its new name](bugs/save-forgets-a-calls-former-name.md).
- [A number passed through a narrower version](bugs/newer-client-gets-a-rounded-result.md).
- [A default stood for a field that the world had cut off](bugs/updated-client-reads-no-gems-from-an-old-save.md).

The conformance suite had two fixed modules and one set of bindings, so no client was ever updated. `travels.rs` now makes up three releases from a seed, and plays 240 orders for each. Before the fix, 11 of its 12 seeds failed for the Rust client.

Each SDK now has one reader: `catalog/reading.rs`, `calls/reading.ts` and `Outcome.Read`. A live call whose types are the world's still skips it.

## A pinned call whose client is updated

This is the hard case. The call asks for version 1, may run in version 2, and is read by the bindings of version 2. Only the last option was built. The others were judged by reading.

| Option | Trouble |
| --- | --- |
| Let every saved call float | A result that the caller's types cannot hold would commit unreadably, where it is now undone. Its version's types would be lost after four more releases, where a save now keeps them. |
| Let a restored call float once a Welcome shows that it has not run | The stored save still says that it is pinned. An SDK of 0.4.0 with that save, as in an older tab, ignores `ResultVersion` and would read version 2's bytes as version 1's. Another mark would make it report that the call never ran. Rust and C# also learn the bindings only when the result is read. |
| Report `Undecodable` whenever a later version has the field | The commonest order is a purchase that committed, a crash, and a publish days later. Its default is right, and it would have become an error. |
| Keep with each outcome the version that it ran in | It is exact, also for rejections. It changes the log's records and two messages, and helps no world before its upgrade is finished. |
| Note in the schema up to which offset a version was current, and report `Undecodable` only past that | Chosen. It takes no format level, no field in a save and nothing on a call's path. Older SDKs ignore the note. |

So a purchase that is sent after the update commits, and its result is an error where the first two options would give the gems. The game has the offset and the rows.

The note is the offset at which the publish was planned, which is a lower bound. Doubt always gives `Undecodable`, never a default.

## Arguments that cross a publish

A client that is ahead rounds or cuts its arguments for the module that it knows, and [a publish may overtake them](bugs/publish-overtakes-a-rounded-argument.md). Only the last option was built.

| Option | Trouble |
| --- | --- |
| Refuse every `f64` that is no `f32` | It refuses nearly all calls of such a client until the publish. |
| The writer refuses any floating call whose `f32` it would widen | It needs no new field, but misses a default that has changed. Extended to defaults, it refuses the commonest case, a new parameter that has its default. |
| Send the client's types and its own bytes too | It is exact and refuses nothing. But each call would carry its types, and the writer would match types that a player has chosen. |
| Send a fingerprint of the client's own bytes | Chosen. The usual client is of the very release that is being published, so the converted bytes are its own if nothing was lost. |

The general test had exempted this case, and took its expected values from the matching that it tested. It now goes by each field's first name, renames fields twice, changes defaults, rejects with enums and plays saves of 0.4.0.
It then failed at 12 of 24 seeds.

## Cost

A call whose types are the world's does no more work than before. The reader compares types once for each saved or looked-up result. Nothing was timed.
