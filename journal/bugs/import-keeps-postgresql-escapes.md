# Import kept PostgreSQL's escapes

**Found by** a model that tested the operator's data tools.

**How it showed.** The default format of `COPY` was imported with its backslashes, and without its texts' own quotes.

**Cause.** A file with tabs was read as CSV, but `\N` was accepted in it.

**Fix.** A file that suggests that format is read both ways, and refused if the rows differ. `--origin copy-text` reads it.

**Test.** cli `a_table_is_read_exactly_or_refused_with_advice_that_works`.
