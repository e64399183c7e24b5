# A map loses its room when a publish drops the data that first built it

**Found by** a model that tested a mend of derived data's room. The bug is older than that mend.

**How it showed.** A large map was first built within a tiny kind of derived data. A publish dropped that kind, a table grew to the limit, and nobody could log in.

**Cause.** Only the outermost build is recorded, so the map's room belongs to the tiny kind, and `BuildSizes::keep_only` drops it.

**First attempt.** Measuring each inner kind alone mended it, but [caused worse bugs](measuring-rebuilds-other-derived-data.md) and was undone.

**Fix.** The world [reserves the module's whole cap](../reserved-module-cap.md), and measures no build.

**Test.** `engine/writer/tests/all/random_builds.rs`.
