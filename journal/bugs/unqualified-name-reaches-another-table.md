# After consent, a shipped query still read another table's column

The model that mended `new-column-changes-an-older-clients-query` left this open.

**How it showed.** `member` gained an `id`. The publisher consented, and `guild WHERE EXISTS (SELECT 1 FROM member WHERE guild = id)` lost its row with no error.

**Cause.** A query is text, and names no release. A name without a table goes to the nearest table that has it now.

**Fix.** A table that gains or loses a column gets [a mark](../marks-in-gone.md), `rivals:id:3,5`, with the tables that have or had the name. A query in which
the name could have meant either is refused until it names the table. A publish that undoes the change removes the mark, since no query has had the other
meaning in between. Reading the name as the oldest release did was rejected, because it would answer newer clients wrongly.

**Cost.** A newer client must name the table too, although a new world would not ask for it. Publishes of a7d56ffb left no marks.

**Test.** `parts` in `engine/views/tests/all`, and `older_clients` in `engine/logic/tests/all`.
