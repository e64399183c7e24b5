# A listener drops a burst of purchases

**Found by** a model that tested the mends of the SDKs.

**How it showed.** A game with a logging listener made 300 labelled purchases, acknowledged between two blocking requests, and crashed. Only 45 were reported.

**Cause,** by reading. `release_heard` lets outcomes go that only a listener has heard, so that a program which never polls does not stall.

**Not mended,** for want of time. Its script in `tests/known-issues/sdks` is expected to fail.
