# A splice was laid on the game's own encoding

Script: `csharp-mapped-column-is-spoiled-by-a-splice`. A model that tested the clients had the lead, and one that tested the SDKs' mends showed it in C#.
A new test showed it in Rust too. TypeScript's bindings have no codecs of the game's own.

**How it showed.** A game read a list of 1,000 ids as a `SortedSet`. The world replaced one id. The cache lost an item that the player had, and kept the one that went.

**Cause.** A splice edits the old value's bytes, and the SDKs made those by encoding the cached value again. A game's codec need not give the same bytes back.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Stop the client when a codec does not give its bytes back | A sorted set is an ordinary thing to want. |
| A checksum in each splice | A change of protocol, and a snapshot for each change of such a value. |
| Keep the bytes of every row | Twice the memory, for all games. |
| Keep them only where the game has a codec of its own | Chosen. |

Generated C# uses `Map` for every enum, and keeping those bytes would make garbage for each row. So C# encodes a mapped column again as it reads it, and keeps the
bytes only if they differ. Rust's derived and built-in codecs say that they are exact. A table with any other keeps its rows' bytes beside the rows.

**Cost.** Not timed. In C#, one more reference for each row, and one encoding for each mapped column that is read, mostly on the decoding thread. In Rust,
nothing for derived rows but a test for `None`, and a second copy of any other table.

**Tests.** `ASpliceEditsTheWorldsBytesThoughAMapGivesOthersBack` and `a_splice_edits_the_worlds_encoding_though_a_codec_writes_another`. Both failed before the fix.
The conformance adapters use generated bindings, so it has no scenario.
