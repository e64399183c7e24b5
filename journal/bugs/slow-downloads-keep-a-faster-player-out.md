# Slow downloads keep a faster player out

**Found by** a model that tested the mends of sessions. It is open, and a7d56ffb does not have it.

**How it shows.** On a voter of 1 GiB, eight players read 15 MB each at 40 KB/s. Another who reads as much at 400 KB/s is closed as `Lagging` again and again.

**Cause.** The [loans for large readers](one-download-freezes-other-players.md) go to those who come first, and are never recalled.

**Why it is open.** Lending without a bound can kill the node. Recalling the oldest loan would let no slow reader finish. A large snapshot should wait in line for its loan before it is read. That was not built.

**Test.** `tests/known-issues/views-mends/slow-downloads-keep-a-faster-player-out`, which is expected to fail.
