# A replacing import cleared the values that its file lacked

Script: `import-replace-clears-newer-values`, from a model that tested the operator's tools.

**How it showed.** After a publish added optional values, `import --replace` of an earlier export cleared them in every row, with status 0. Only a missing column of a CSV file was refused.

**Cause.** The check was on the CSV header. Reading JSON fills in `None` for a missing field at any depth.

**Fix.** With `--replace`, `check_whole` refuses a missing field in JSON Lines and in a cell's JSON, inside lists, options and variants too. Keeping the stored values was not chosen:
the items of a list have no sure partner in the old one, and the same file as CSV is refused.

**Cost.** A file that is written by hand for `--replace` must say `null`.

**Tests.** `a_replacement_clears_no_column_that_the_file_lacks` in `crates/cli/tests/all/imports.rs` fails without the fix. `a_replacement_must_give_every_field` in
`crates/cli/src/data/file.rs` has the nested forms.
