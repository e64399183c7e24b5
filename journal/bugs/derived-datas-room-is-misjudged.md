# Derived data's room is misjudged

**Found by** a model that tested the mends of the voters and the writer.

**How it showed.** After a rebuild, a hand-over and some growth, nobody could log in. One build with much scratch memory left a half-empty world refusing
a tiny insert. A rebuild that was empty kept the old room.

**Cause,** by reading. The mend of world-grows-into-derived-datas-memory records what a build took. `Journal::used_by_entry` counts only what a rebuild
writes or grows, which includes dropping the old data, and a new instance needs more. `has_room_for_module` admits a build to 33/32 of the limit,
where the world is already full.

**Two mends were undone.** Both measured builds in a new instance, and each [caused worse bugs](measuring-rebuilds-other-derived-data.md).
The scripts in `tests/known-issues/writer-mends` are expected to fail.
