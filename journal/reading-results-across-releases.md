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

## What the general test excuses

Two mends had widened its excuses. Any error passed between the first and the last release of a game that might rename a field twice, and any `Undecodable` passed once the call was gone.
The first now needs a field whose names really cannot be tied. The second holds only for a look-up, a call that floated, or a result that the bindings have more of. Arguments must also equal those of some one way through the releases.

Eight more seeds drop fields, the last publish may overtake the call, and a client may start two releases ahead. That showed [one wrong value](bugs/second-publish-overtakes-a-saved-call.md), which was known. The other failures needed these reasons, none of which the earlier seeds can meet in the earlier orders.

| Excused | Why |
| --- | --- |
| A call is unknown, since the overtaking publish has dropped it or its version | The world cannot run it. |
| A saved call is unknown, if no version fitted when it was made and the world lacks its new name | A save has no `was`, and finds a renamed call only by its version. It was refused when it was made, too. |
| A call fails, since it gives a field that the overtaking publish has dropped | It would otherwise lose that value. |
| `CallChanged` for a client whose own version the world has forgotten, or for a call from a save of 0.4.0 that two publishes have passed | The world cannot tell that nothing was lost. |
| A result has an earlier release's default for a field that the module has dropped | The module returned no value for it. All that it did return must still be exact. |

Of 16 further seeds that drop fields, 71 failed because the test guessed from the result's type whether the call had floated. It now reads the request.
Seed 42 still fails: two publishes overtake one request, and it is refused as `CallChanged` though it had lost nothing. My first guess, a changed default in the client's own release, was wrong.
The likely cause is that the world converts between two former versions without the current one's `NAME?` marks, and so takes a dropped field for one that was renamed twice. That was not confirmed.

`sign_ins.rs` plays 984 orders of a call, a late Hello, a denial and a switch of players. It found no bug, and has not been run against the SDKs from before those mends.
Its first run showed a difference that is intended: a stop cancels the pending calls of TypeScript and C#, whose promises it rejects, while Rust keeps them.

C and Bevy run neither test. They wrap the Rust client with its own sockets, so they have no link that a test could work by hand.
