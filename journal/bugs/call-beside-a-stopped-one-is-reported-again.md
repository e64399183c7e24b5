# A value that was had beside a stopped call was reported again after a restart

Found by a model that tested the SDKs' mends, with `call-beside-a-stopped-one-is-reported-again`. It is in TypeScript, with `manualAcknowledge`.

**How it showed.** Two `call`s are made together and saved. The game awaits the first, and the client stops while the second is pending. After `reconnect()` the
second finishes, but the first stays in saves. A restart reports its outcome again, under the same request ID. It does not run again.

**Cause.** The SDK guessed that the game had a value once the promise of the last call of its turn resolved, and the stop had rejected that promise.

**No exact mend exists.** Waiting for the last call to finish, rather than for its promise, would end this repeat. But if the two were in one `Promise.all`, the stop has
rejected that, and the game never gets the first value. The SDK sees the same in both cases, so it must either repeat the one or lose the other.

**What was done.** It repeats. The guess [is gone](outcome-behind-promise-all-is-forgotten.md), and a `call`'s promise never counts, with or without a stop. So the case above still
gets its repeat, now by the manual's rule. A game that keeps a `finished` listener, or reads `outcome` from `send`, gets none.

**Tests.** "saves keep ... values that a ... had beside a stopped call", for a `Promise.all`, a promise and a listener. The second replaces a test that was expected to fail, and that
asked for what cannot hold together with the first.
