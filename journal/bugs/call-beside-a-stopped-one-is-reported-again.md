# Open: a value that was had beside a stopped call is reported again after a restart

Found by a model that tested the SDKs' mends, with `call-beside-a-stopped-one-is-reported-again`. It is in TypeScript, with `manualAcknowledge`.

**How it shows.** Two `call`s are made together and saved. The game awaits the first, and the client stops while the second is pending. After `reconnect()` the
second finishes, but the first stays in saves. A restart reports its outcome again, under the same request ID. It does not run again.

**Cause.** `watchValue` lets a value go when the promise of the last call of its turn resolves, and the stop has rejected that promise.

**Why it is open.** The plain mend is to wait for the last call to finish, rather than for its promise. But if the two were in one `Promise.all`, the stop has
rejected that, and the game never gets the first value. The mend would then drop an outcome that nobody has had, which is worse than a repeat. A promise
[cannot tell](outcome-behind-promise-all-is-forgotten.md) an `await` from a `Promise.all`, so the SDK sees the same in both cases. This is from reading: no mend was run.
`send` does not have the problem, since reading `outcome` shows that the game has had it.

**Tests.** "expected to fail: a value that was had beside a stopped call leaves saves", and for the other side "a value that a stop kept in a `Promise.all` stays in saves".
