# Import stored NULL as a text

**Found by** a model that tested the operator's data tools.

**How it showed.** pgAdmin's bare `NULL` became `None` in a number and `Some("NULL")` in a text of the same row.

**Cause.** Each cell was guessed at alone.

**Fix.** The whole file now decides its [dialect](../import-dialects.md). A bare `NULL` in a text is refused unless an origin settles it, and `--origin database` reads it as `None`. Exports guard that word, and older ones that have it need `--origin export`.

**Test.** cli `a_table_is_read_exactly_or_refused_with_advice_that_works`.
