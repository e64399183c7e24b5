# The console kept the rows of a query that it no longer ran

Found by a model that tested the browser game and the console, in Chromium, with no script.

**How it showed.** After Watch with an empty query, the old rows stayed under "Live query".

**Cause.** Only an answer redrew the table, and an empty query is not asked.

**Fix.** Watch clears the table, and an answer to any query but the watched one is dropped.

**Test.** "an emptied query shows no rows" in `console.test.ts`, which holds an answer back until after the click.
