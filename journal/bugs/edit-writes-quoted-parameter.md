# An edit wrote a quoted parameter's name into rows

Script: `edit-writes-quoted-parameter`, from a model that tested the tools for data.

**How it showed.** `SET title = ':title'` with a value for `title` wrote the text `:title`, and succeeded. A query refuses that mistake.

**Cause.** An edit's values were given their parameters by a copy of the queries' code, without its checks.

**Fix.** The copy is gone, and both use `Arguments::new`. Each value is parsed alone, so the plain check would have refused `SET note = 'user:id' WHERE id = :id`.
A name that the statement uses elsewhere is therefore let through, unless the string is nothing but that name: `SET title = ':title' WHERE title <> :title` is still the mistake.

**Cost.** None. **Test.** `a_quoted_parameter_is_not_written` in `crates/views/tests/all/edits.rs`, which fails without the fix.
