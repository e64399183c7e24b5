# Derived data's room is misjudged

**Found by** a model that tested the mends of the voters and the writer, with the scripts rebuilt-map-loses-its-room,
one-builds-scratch-memory-fills-the-world and shrunken-map-keeps-the-world-full.

**How it showed.** After a rebuild, a hand-over and some growth, nobody could log in. One build with much scratch memory left a half-empty world refusing
a tiny insert. A rebuild that was empty kept the old room.

**Cause,** by reading. The mend of world-grows-into-derived-datas-memory records what a build took. `Journal::used_by_entry` counts only what a rebuild
writes or grows, which includes dropping the old data, and a new instance needs more. `has_room_for_module` admits a build to 33/32 of the limit,
where the world is already full.

**Two mends were undone.** Both measured builds in a new instance, and each [caused worse bugs](measuring-rebuilds-other-derived-data.md).

**Fix,** of the first bug alone. A build lowers a kind's room no further than to the size of its instance. An instance never shrinks, so no rebuild in it lowers
the room. Nor does a call that changes a source and then uses the data, which used to erase it. `a_rebuild_in_a_used_instance_lowers_no_room` has both cases.

**Cost.** The third bug is wider. Any data that shrinks now keeps its room until a new instance builds it, as after a hand-over. Before, a rebuild that wrote little
gave the room back. That script's control relied on this, so it now hands over first.

**Left open in 0.3.0:**

- A build's scratch memory can fill the world. Admitting builds only to 63/64 of the limit refused a map that had worked before an upgrade. Capping the recorded
  room instead let a table grow into a map's memory. Both shut all players out, and went with the undone mends.
- Data that shrinks keeps its room. In a used instance, the host cannot tell a build that needs less from one that reuses freed memory.

**Not reproduced.** By reasoning, capacity that a build takes of freed memory and never writes gets no room. A unit test showed that with the measuring that was undone.
Two scripts on the final program did not.

**Final fix.** The world [reserves the module's whole cap](../reserved-module-cap.md), and measures no build. Data that shrinks now gives nothing back by design, with a hand-over or without.
`the_worlds_room_is_the_same_whatever_has_been_built` says so, in place of the script whose control had been changed to hand over first.

**Test.** `engine/writer/tests/all/random_builds.rs`.
