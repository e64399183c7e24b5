# A snapshot hid the change of a column that the game only reads

Found by a model that tested the clients, with `snapshot-hides-changes-of-a-mapped-column`.

**How it showed.** A game's codec had a stub for its way back. A snapshot took the cached price from 100 to 200 and reported no change, in Rust and C#.
In C# a way back that throws stopped the client at that snapshot. TypeScript has no codecs of the game's own.

**Cause.** Old and new rows were compared by encoding both with the game's codec.

**Options.** Both SDKs already keep the world's bytes for such rows, for splices. Comparing those as they are would report every row after a publish that
adds a column or changes a width. So they are converted to the row type first, which needs no code of the game's.

**A trap.** Rust does not undo the kept bytes when it takes a transaction back, so they can be newer than the row, and would hide the same change when the
snapshot brings it. Such rows now count as changed. The first attempt had one flag for the table, and reported its unchanged rows too.

**Cost.** While Rust compares two snapshots of such a table, it holds one more copy of each.

**Tests.** `a_snapshot_reports_what_changed_in_a_column_whose_codec_has_no_way_back`, and `ASnapshotReportsWhatChangedInAMappedColumnThatHasNoWayBack`.
A scenario cannot bring a codec. `ACodecThatThrowsWhileRowsAreComparedStopsTheClientBeforeTheSnapshot` had expected the stop for a way back that always
throws. Its codec now begins to throw after the row is read, and it expects what it did.
