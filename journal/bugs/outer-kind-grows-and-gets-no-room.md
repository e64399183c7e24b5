# Derived data that is built from a map grows and gets no room

**Found by** a model that tested the second mend of derived data's room. The bug is older than that mend.

**How it showed.** Routes that are built from a map of 70 MiB grew from nothing to 60 MiB. After a hand-over a table grew to the limit, and nobody could log in.

**Cause.** The first build of the routes included the map, which has no room of its own. The rebuild did not, so the world keeps the larger figure and needs their sum.

**First attempt.** It outlasted [the attempt to measure each kind alone](measuring-rebuilds-other-derived-data.md), which was undone.

**Fix.** The world [reserves the module's whole cap](../reserved-module-cap.md), and measures no build.

**Test.** `engine/writer/tests/all/random_builds.rs`.
