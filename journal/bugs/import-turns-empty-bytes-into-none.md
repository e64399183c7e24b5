# An import turned empty bytes into `None`

Script: `import-turns-empty-bytes-into-none`, from a model that tested the operator's tools.

**How it showed.** `""` in a column of `Option<Vec<u8>>` was stored as `None`, in a file that spelled `None` otherwise.

**Cause.** Only cells of text were read by the file's dialect. Bytes are the one other type with an empty spelling.

**Fix.** An empty cell of bytes is read as one of text is. The same model suspected that `--origin database` stores `"NULL"` as a text in a file that quotes
every cell. It did, and such a cell is now refused unless the file shows how it writes `None`.

**Test.** `empty_bytes_are_told_from_none_as_an_empty_text_is` and `a_databases_null_in_quotes_is_refused_if_every_cell_has_them`.
