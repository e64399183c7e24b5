# A C# client whose map gave two rows one key reconnected without end

Found by a model that tested the SDKs' mends, with `csharp-mapped-key-reconnects-forever`.

**How it showed.** A game read a key column through a `Codec.Map` whose way back was a stub. The client blamed the node for a repeated row, and connected again.

**Cause.** The cache files a row under what its key writes, so all rows had one key. Reading the code showed a second case: if two such rows came in one
transaction, the second replaced the first, with no error.

**Options**, weighed by reading alone. Filing rows under the node's bytes would keep them all, but `TryGet` has only the way back, and would silently miss rows
whose map writes another spelling, such as a `Guid` in another case. Stopping at every key that is not written back exactly would stop those games too.

**Fix.** Where a key is mapped, two rows with one key stop the client as `Incompatible`, with words that name the map. That covers one transaction's inserts too.

**Cost.** One more dictionary entry for each staged insert, in tables with a mapped key. A node that really repeats such a row is taken for a bad map.

**Test.** `AMapThatGivesTwoRowsOneKeyStopsTheClient`.
