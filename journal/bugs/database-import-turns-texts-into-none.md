# An import from a database turned texts into `None`

**Found by** a model that tested the clients and connectors.

**How it showed.** With `--origin database`, an empty nickname became `None` if the file had no `NULL`. So did the nickname `null` beside `NULL`.

**Cause.** Both were guesses.

**Fix.** Both are refused with advice, and `null` alone is a text unless a column of numbers has it too. Reading the empty cell as a text would spoil PostgreSQL's usual CSV, which people also call a database's.

**Test.** `a_databases_text_is_never_taken_for_none` in `crates/cli`.
