# A web build's poll ignored its budget

Found by a model that tested the clients for game engines.

**How it showed.** One `Poll` with a budget of 2 ms took over 500 ms for 250,000 rows.

**Cause.** A polled link decodes on the game's thread, and read each frame whole.

**The fix.** The decoder pauses at the deadline, also inside a block.

**Tests.** `APolledLinkAsksForShortPartsAndDecodesASnapshotInSteps`.
