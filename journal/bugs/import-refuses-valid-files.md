# A replacing import refused valid files

Script: `import-refuses-valid-files`, from a model that tested the tools for data.

**How it showed.** `--replace` could not empty 600 texts of 1 kB, nor swap two rows' unique names.

**Cause.** Batches were sized by their new rows, and a transaction's limit counts the old ones. And unique indexes were checked row by row.

**Fix.** The dry pass starts again with half as many rows in a batch, until all fit. Splitting only the batch that failed would break resuming, which counts batches from a row. For the same
reason a smaller size is part of the request that the command prints, as in `52149013073-7/250`; an option of its own could be forgotten, and rows then skipped.

In the writer, a row whose unique value is taken is deleted, and inserted again after the edit's other rows. So a statement can swap or shift such values too.

**Left.** Rows in different batches still cannot trade values, since each batch is a transaction. That is refused by its row before anything changes.

**Test.** `a_replacement_may_empty_long_texts_and_swap_unique_names` in `crates/cli/tests/all/imports.rs`, which fails without the fix.
