# A patch that added a table of chunks kept the world down

Script: `empty-table-of-chunks-kills-the-voters`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** The dry run passed. Then three voters of 1,200 MiB died, 17 to 19 times each in 45 s.

**Cause.** That of [array-column-kills-all-voters](array-column-kills-all-voters.md).

**Fix.** The same. The decoder folds a stored array as it reads, so a world that already has such a table starts.

**Cost.** None besides.

**Test.** `a_decoded_type_does_not_grow_with_its_arrays` in `crates/schema/tests/arrays.rs`.
