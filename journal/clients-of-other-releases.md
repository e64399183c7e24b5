# Clients of other releases

**The problem.** A model that built an action game from the manual changed it three times, and each change broke the client that was playing: an option in a nested struct,
a parameter with a default, and a new variant. The plan said nothing. Clients compared types by position, while migrations had their own matching by name.

One function, `Crossing::recode`, now serves migrations, the plan, the writer and the Rust client. TypeScript and C# are compared with it on 10,000 random pairs of types. That
comparison failed at once, on which conversions count as losing something. The options below were weighed by reasoning, and only the chosen ones were built.

## Who converts

| Option | Trouble |
| --- | --- |
| The node, for each client | A change is encoded once for all its watchers. That would become once for each release that is still played |
| The client sends its types with each call | The writer would build conversions from a player's input |
| **The client, and the writer only for requests that a publish overtakes** | Chosen |

A request that is on its way or in a save cannot be converted again, since it may have an outcome already. So a call keeps its last four signatures, each under its id. The writer converts
such a request's arguments, and converts the result back, so an outcome always has the types of the id that was asked for.

The first plan was to store the result in the new types, and to name them in the outcome. That needed a new field on three paths, and a result would be misread once its signature was forgotten.
The second was a marker for variants that the old type lacks. Neither is needed: an id's enums may already grow at their ends, so a former signature simply takes on the new variants.

## Unknown variants

A new variant in generated code would break every exhaustive `match` in Rust, and every `switch` that TypeScript checks. A Rust client that shares the module's enum has no generated code at all.

- TypeScript's value has the real name and a flag, and the static type leaves it out. C#'s enums hold any number anyway, and its classes get one more subclass.
- Rust needs a variant, so the game marks one, or asks the generator for it. Without one, the row leaves the cache while it has the variant. Stopping, as before, would have made each new variant need consent.

A key must stay unique. A table for rows that are listed but cannot be looked up was considered. It would have doubled undo and the comparison of snapshots in three SDKs, so a row whose key does not convert back was left out.
Both ways of leaving rows out [were later removed](bugs/a-cache-lacks-a-later-releases-rows.md).

## When a default would lie

[An option used to need its column](missing-columns.md), since a client could not tell a column that is yet to come from one that was dropped. The schema now lists the names that are gone, and a shape adds those that were not selected.
Listing every dropped name would have stopped new clients at each rollback. So a field is gone only if it was in the first release and declared no default, or was renamed, or a conversion took it.

An older world ignores a newer client's extra argument. Refusing unless it has its default would be safer for a limit on a price, but then a client could not ship before its module.
That choice [was reversed](bugs/an-older-world-drops-an-argument.md).

## Consent

The plan runs the clients' own matching against the running schema. A wider number needs no consent, since it may only be room for later. `T` to `Option<T>` does. A renamed column breaks only the queries that name it, which the
world does not know, so it needs consent if it is indexed and otherwise gets a note. Letting queries use former names was dropped: the views decide by a query's words whether a publish changes its rows.

## Cost

A client whose types match takes the same path as before. With other types, on a busy machine, the Rust cache applied changes at 43 to 52% of that rate, and TypeScript's at 68%. C#'s showed no loss.
