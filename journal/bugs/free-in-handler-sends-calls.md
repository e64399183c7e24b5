# A C client that was freed in a handler still sent its calls

Found by a model that tested the clients for game engines.

**How it showed.** A handler destroyed the client at `WK_CONNECTED`. All ten purchases that were made offline then committed.

**Cause.** `wk_free` only set a flag, and the client was closed after the poll had sent everything.

**Fix.** It closes the lent client at once.

**Cost.** None.

**Test.** `sdks/c/tests/misuse.c` frees a client in a handler, and compares its saves.
