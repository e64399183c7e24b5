# Client protocol 2

**The problem.** No message of version 1 had a length, so none could gain a field, and a client could not pass over one that it did not know. Each addition became a
twin of a message, or a trick: an epoch hidden in the schema's hash, an empty piece as a flag, a condition hidden among the names of consent. Six messages had
twins, and a long frame could be cut in three ways. A model that reviewed the design counted about 1,300 lines that served only old programs.

## Growing

| Option | Verdict |
| --- | --- |
| A tag and a length on every field, as Protocol Buffers has | Not tried. It would be a second encoding beside the rows' own, in three SDKs |
| Feature bits alone | Every small field would need a bit and a branch for each client, and the schema could no longer be encoded once for all |
| **A length on each message and outcome, and bits for the rest** | Chosen. A node's message has its length in the item's unused argument, so one of up to 15 bytes, such as a heartbeat, grew by nothing. A call grew by 2 bytes, with its optional mark |

For refusals and reasons to close, the first plan was that any unknown number is followed by a flag and a text. But logs hold both, so an earlier *node* must read a later
one's too, and each SDK would have needed a decoder written by hand. One last variant, `Other`, which has a name, does the same with the ordinary encoding.

A client of version 1 prints a fixed text for `UnsupportedVersion`, which does not say what to do. `Denied` has the node's own words, games show it to their players, and all three
SDKs stop at it, so that is what it gets.

## One way to cut

| Option | Verdict |
| --- | --- |
| Keep only the slices, below the datagram path | The fewest decoders, since only browsers would join anything. But a socket would then hold a whole snapshot. The shard could not drop it for a `Close`, free it bit by bit, or keep to 1 MiB of long frames a turn. Rejected on paper |
| Keep only the parts of a message | They cannot cut a long transaction, which is why slices were added |
| **Parts of a frame, cut by the shard as it writes** | Chosen. A block became one message, and the SDKs lost their state for an open block |

Two guesses were wrong. Cutting *every* frame that a client had asked for at 8 KiB also cut replays, which are sealed just past that size. A test of a slow reader caught it, and now only
answers are cut, unless the client asks for short parts.

Slices had also covered the up to 32 KiB that a node repeats by WebSocket when datagrams fail. The three SDKs' receivers would take a piece that ends inside a message, so commit 78bb5f2c cut that
every 4 KiB, at both ends of the path. The format forbids it. Under load the outside check's players quit over it in three chapters, and the SDKs' traces no longer matched Rust's.
Commit 28296c1b has only the node cut, and only between messages.

Short parts cost a write for each 4 KiB of a long transaction, where slices shared one. That has not been timed.

## Time

A client's transactions are some milliseconds apart, so nearly each has a time of its own, and an item for each change of time would cost two bytes. A difference in the
transaction's head costs one up to 127 ms. In microseconds it would take two or three, and no frame of a game is that short.

A `Ping` rides with a message that is leaving anyway, at most every 10 s after the first four, so only a connection's first takes a packet of its own. The quickest of the last eight sets the clock.
A sample that contradicts a newer one is dropped, or a machine that had slept would show a wrong time for over a minute.

## Parameters by position

A query could give a variant or a struct's fields by position, and the world kept a counter for each position that a publish had renamed, to refuse those. Every SDK since 0.1.0 binds
by name. A position is now always refused, but for a tuple's, and the counters that worlds hold already mean nothing.
