# An exception in a column's codec was taken for a failure of the network

Script: `throwing-column-reconnects-forever`. Found by a model that tested the C# SDK.

**How it showed.** 16 disconnections in 15 s as "Network: Arithmetic operation resulted in an overflow", no stop, and a call awaited without end.

**Cause.** Any exception of the decoding thread that was not the SDK's own counted as the network's, and each new connection brought the same row.

**Fix.** The kind of the exception cannot say who is at fault, since a game's codec may throw a `DecodeException` too. So after a failure the bytes
are read again by the world's own type. If that fails, the node broke the protocol. Otherwise the client stops as `Incompatible`, naming the column.
Skipping the row was not tried: the cache would be wrong.

**The same mistake** was in Rust, where an error from a hand-written `Codec` counted as the node's. It gets the same second reading.

**Cost.** Only a failure is read twice.

**Tests.** `AColumnWhoseCodecThrowsStopsTheClientBeforeItsTransaction`, and `a_codec_that_fails_or_panics_stops_the_client_before_its_transaction`.
