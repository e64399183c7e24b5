# TypeScript's close hung if a listener reconnected at the stop

Found by a model that tested the SDKs as a game uses them, with `close-hangs-if-a-stopped-listener-reconnects`.

**How it showed.** `await close()` on a client that was not live never settled, if a `stopped` listener called `reconnect()`.

**Cause.** Such a client stops inside the close. The promise began to listen only afterwards, when the client was running again.

**Fix.** It listens first.

**Test.** "a close settles though a listener reconnects at the stop".
