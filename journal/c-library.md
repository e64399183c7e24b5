# The C library

Unreal and Godot's extensions need C++. The three SDKs have had the same bugs three times over, so a fourth hand-written one was ruled out, and
the library wraps the Rust client.

**Callbacks, or a queue of events.** A queue was the first plan, since nothing then has to be re-entered. But the cache would be ahead of the event that the game
is reading, every step would be copied, and a save "in the handler" would mean something else than in the other SDKs. So a poll takes a callback, and lends it the client.

**Where rows meet the program's types.**

| Option | Trouble |
| --- | --- |
| In C++, from the world's shape | A fourth copy of the rules for other releases. |
| At the border, from untyped rows | A row that does not fit is found only after the cache has taken it. A change to a column that the program lacks is still reported. |
| In the cache, by a row type that is described at run time | Chosen. It shares the mapping that Rust's structs use, which had only to lose its type parameter. |

The generated header holds the encoded schema. So C++ sees only bytes in exactly its own types, and decodes them with one template that walks a struct's fields.
Plain C gets JSON, which the HTTP API had defined already.

The adapter passed 53 of 54 scenarios at its first run. The other showed that the library had no way to read a count.
