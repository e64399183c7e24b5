# A map loses its room when a publish drops the data that first built it

**Found by** a model that tested a mend of derived data's room. The bug is older than that mend.

**How it showed.** A large map was first built within a tiny kind of derived data. A publish dropped that kind, a table grew to the limit, and nobody could log in.

**Cause.** Only the outermost build is recorded, so the map's room belongs to the tiny kind, and `BuildSizes::keep_only` drops it.

**Not mended.** Measuring each inner kind alone mended it, but [caused worse bugs](measuring-rebuilds-other-derived-data.md) and was undone.

**Test.** `tests/known-issues/writer-mends/inner-map-loses-its-room-at-a-publish` is expected to fail.
