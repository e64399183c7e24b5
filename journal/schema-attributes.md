# How a schema gains fields, and enums keep their numbers

**The problem.** A model that tried faults reported for similar systems wrote `enum Tier { Wood = 1, Iron, Gold }`. The schema had no place for those
numbers, so bindings counted from 0, and a C# client that sent `(Tier)2` committed `Gold`. Defaults and former names will need a place too. But a schema's
bytes are in logs, images, stored modules and clients' saves, and a publish records their checksum. So old bytes must decode, and encode again as they were.

| Option | Trouble |
| --- | --- |
| Values hold the number, not the position | Every stored row of such an enum would change, and renumbering would rewrite tables |
| A new kind of type, a numbered enum | It serves only this need, and each later one would stop shipped clients |
| A version before the schema | Types also stand alone, in saves and shapes, and every decoder would keep two layouts |
| A list of extras after the schema, by path | A type would no longer be whole by itself, and a module's description has more after its schema |
| Tagged attributes before a name | Chosen, and the only one built |

Every definition has a name, and `#` is no valid one. So `#` can announce a list of tags and bytes, and a definition without attributes has its old bytes.
Clients pass over tags that they do not know. A node refuses a module that has one, since it might be a safeguard. A new field is one line in its struct.

A variant's number is written only if it does not follow the one before, as in Rust. That costs 22 bytes for each such variant, once for each schema. An enum
that counts from 0 has the schema that it always had.

**Numbers change no value.** Migrations and clients still match variants by name, so a publish that only renumbers rewrites no row, keeps calls' ids and stops no
client. A module that an earlier release built has no numbers, and gets them when it is built and published again.

**What nearly broke.** The world remembers a conversion by a hash of its parameter's encoding. A game that was only rebuilt could, by reading, have had its conversion refused as
changed. Numbers are therefore cleared before that hash.

**In the bindings.** Rust and C# get the numbers as their languages have them. A C# value that is no variant throws, [except 0](bugs/unset-csharp-enum-throws.md).
TypeScript's variants are tags, so it gets a table, `numbers`.
