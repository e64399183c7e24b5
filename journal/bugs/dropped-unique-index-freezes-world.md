# A dropped unique index froze the world

Script: `dropped-unique-index-freezes-world`. Found by a model that tested the writer and game logic.

**How it showed.** A release dropped `#[unique]`, and its hook set that column to 0. Calls were held for 16.6 s with 250,000 rows, and for minutes with a million.

**Cause.** A dropped index is kept current until the publish commits, in case it is undone. Equal keys cost a unique index time that grows with their square.

**Mend.** It is given up at 1,024 equal keys, and an undo builds it anew. Dropping it at once was considered, but every failed publish would then
build it. Calls are now held for 1.0 s, as for any hook that writes those rows.

**Test.** `a_dropped_unique_index_is_given_up_when_its_keys_agree_and_can_come_back` in `crates/store/tests/model.rs`.
