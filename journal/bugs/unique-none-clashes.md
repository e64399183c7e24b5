# Two rows with `None` in a unique column clashed

Found by a model that wrote a game as a studio would.

**How it showed.** With `#[unique] steam_id: Option<u64>`, the second account without a Steam ID could not be made, though queries treat `None` as NULL.

**Cause.** The store compared bytes, and `None` is a byte like any other.

**Fix.** One function, `Index::rivals`, now says which rows a row clashes with. Writes, edits, imports, new indexes and spare ones all go through it.
Replay and undo never checked uniqueness, so old logs replay as they did. Three things had relied on the old rule:

- The planner took `unique_column IS NULL` for one row. A join then dropped or repeated a row when one of its several partners changed.
  It now counts only the columns that are fixed at something other than NULL.
- A pass kept its place as the last row's indexed values, so it would have visited one `None` row and skipped the rest. The host now finds a step's next row,
  and adds the primary key to a place that has a `None`. A stored module has the old loop compiled in, which [took another fix](stored-module-skips-rows-with-none.md).
- `cx.find` and `cx.filter` were one request, whose second row `find` would have taken for a decoding error. `find` now has its own,
  which finds nothing for a `None` in a unique index.

**Options** for the unique hash index, only reasoned about:

| Option | Trouble |
| --- | --- |
| Leave `None` rows out | `IS NULL` and `filter` would scan the table |
| File them as duplicates | Equal hashes share a segment, so each removal would search all of them |
| Use groups for the whole index | 100 bytes a row in place of 20, in worlds that exist already |
| Use groups for the `None` rows alone | Chosen |

**Tests.** `crates/testkit/tests/all/unique_none.rs`, and `rows_with_none_in_a_unique_index_are_all_found_as_the_table_shrinks` in the store.
