# Import dropped rows of blank text

**Found by** a model that tested the operator's data tools.

**How it showed.** Rows that mapped a no-break space to a space were left out, and `replace` deleted them.

**Cause.** A row was skipped if all its cells were blank by Unicode, quoted or not.

**Fix.** In a table that can have such a row, it is kept if it is quoted or has other blanks than ASCII's, and is otherwise refused unless an origin settles it. Batches are cut by rows, so a resumed import's request now vouches for how the file was split too.

**Test.** cli `a_table_is_read_exactly_or_refused_with_advice_that_works`.
