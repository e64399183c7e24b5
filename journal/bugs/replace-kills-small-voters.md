# `replace` killed small voters without adding a row

Found by a model that tested the tools for data.

**How it showed.** Giving 250,000 rows other keys ended a voter of 512 MiB, and so did a dry run.

**Cause.** The writer copied every key and row into an edit, and made all writes before it asked for room.

**Fix.** The difference holds only keys and places, and [the writes are measured as they are made](../transaction-memory.md), in a dry run too. Such voters refuse that replacement.

**Test.** The load `Replacements` in `engine/writer/tests/held_memory`.
