# `import` kept the space after a comma, and refused ordinary files

Found by a model that imported files as people type them.

**How it showed.** `2, "Old bow"` gave a name with a space and both quotes, and an empty optional cell became `" "`. ISO times, `t` and `f`, `1.0`, a `sep=` line and JSON arrays were refused.

**Cause.** Headings and numbers were trimmed, and text was not. The `csv` crate sees a quote only at a cell's start.

**Options.** Trimming all text would change PostgreSQL's files, and our own exports, which quote no space at a text's end. So spaces go only where the file shows that it was typed: in its
header, or before a quote or a number in the same row. Any other space before a text is refused, with the option that settles it. The crate has no setting for a quote after a space, and
we already went over its input again to find the quoted cells, so one small scanner replaced both. A test has it read back whatever the crate writes.

Still refused, by name: a time without an offset or `--time-zone`, `1.000` as an integer, an unknown column, and a title above the header. `NULL` in a text column stays text, since an export writes that word bare.

**Cost.** CPU seconds to read and check 500,000 rows of seven columns, with debug builds run in turn on a busy machine:

| File | Before | After |
| --- | --- | --- |
| CSV | 2.8, 2.0, 2.5 | 2.0, 1.8, 2.0 |
| JSON Lines, which is now scanned for each row's end | 4.4, 4.4, 4.8 | 5.0, 4.8, 4.8 |

**Tests.** `crates/cli/src/data/file/tests.rs`, and the random ones in `records.rs`.

## What the first fix broke

A model that tested it against the release before found three faults. `--origin elsewhere` dropped a text's spaces if the header or a number was padded, so nothing could keep them.
A database's file was refused if one name in it began with a space; that space is kept again if most rows have none. And a row typed as `2, Bob` at the end of an export kept its space,
though an export guards every text that starts with one. Test: `spaces_are_kept_where_the_file_or_its_origin_shows_them_to_be_text`.
