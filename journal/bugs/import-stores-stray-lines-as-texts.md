# An import stored a line of dashes as a row

It was a lead that one model left, and another model reproduced it.

**How it showed.** In a table of only texts, a Markdown table's `|---|---|`, the second header of two joined files, and `psql`'s `(1 row)` each
became a row, with no error.

**Cause.** Only a column that is no text could refuse such a line.

**Fix.** The import refuses them, and says how to keep one that is a row. Skipping them could lose a row.

**Cost.** An export with a row that equals its header needs `--origin export`.

**Test.** `stray_lines_do_not_become_rows_of_texts` and `texts_that_resemble_stray_lines_can_be_imported` in `crates/cli/src/data/file/tests.rs`.
