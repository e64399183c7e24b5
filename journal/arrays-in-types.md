# An array's type has its element once

**The problem.** An array was a struct of numbered fields. A chunk of 4,096 blocks of 100 kinds was 400,000 fields, in each of a node's 20 or so
copies of the schema.

| Option | Result |
| --- | --- |
| Share the element by `Arc` | Only reasoned about. Every walk of a type would still visit each element. |
| A short encoding too | Not done. Shipped clients read only the long one, and stored checksums cover it. |
| `Type::Array` in memory, and the old bytes when encoded | Chosen. |

The decoder reads the first element and compares the others' bytes, so it never holds the copies. That chunk still takes 4 MB of the encoded schema,
which each client is sent once. So a publish now bounds the schema, unless it is no larger than the running one.

Arrays of two lengths, or an array and a struct, are matched as fields. Neighbours that must fare alike are one field, so the rules for structs apply
without a second copy. The TypeScript and C# SDKs still spell arrays out, and the conformance runner's `--recodes` now compares them on arrays too.

The first version gave such a group of options a default, and the plan took that for the game's. So `[Option<u8>; 4]` could shrink to 2 with no word
on older clients. A model that tried to break the mend found it, and `older_clients` in `engine/logic/tests/all` has the test.
