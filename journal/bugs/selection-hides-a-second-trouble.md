# A selection hid a second trouble

**Found by** a model that tested the clients and the console.

**How it showed.** With the verdict red for a paused edge, and all text selected, two voters were paused. The page still called them serving 12 s later.

**Cause.** The console leaves selected text alone, and ended a selection only when the verdict's colour changed.

**Fix.** It also ends it when the number of troubles changes, or any node starts or stops serving. The same test got a refusal that read "cannot
serve now: a working primary", which now says that the node waits for one.

**Test.** "a selection does not hide a second trouble", in the example's browser tests.
