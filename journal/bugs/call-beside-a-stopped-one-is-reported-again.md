# A value that was had beside a stopped call was reported again after a restart

Found by a model that tested the SDKs' mends, with `call-beside-a-stopped-one-is-reported-again`. It is in TypeScript, with `manualAcknowledge`.

**How it showed.** Two `call`s are made together and saved. The game awaits the first, and the client stops while the second is pending. After `reconnect()` the
second finishes, but the first stays in saves. A restart reports its outcome again, under the same request ID. It does not run again.

**Cause.** The SDK guessed that the game had a value once the promise of the last call of its turn resolved, and the stop had rejected that promise.

**No guess is exact.** Waiting for the last call to finish, rather than for its promise, would end this repeat. But if the two were in one `Promise.all`, the stop has
rejected that, and the game never gets the first value. The SDK sees the same in both cases, so it must either repeat the one or lose the other.

All that the SDK can see of a promise is that its `then` is called, and with what. These programs look the same up to a save and a restart:

| Program | Has the game had the first value? | The save must |
| --- | --- | --- |
| `show(await first)` | Yes | drop it |
| `Promise.all([first, second])`, after the stop has rejected `second` | No | keep it |
| `Promise.all([wrapped(), second])`, where `wrapped` is `async () => await first` | No | keep it |

The first and the last both reach `first` by an `await`, so no inspection of `then`'s arguments parts them. Nor can the value tell that it was read, as `outcome` does: it may be a number.
A later `acknowledge()` proves nothing either, since other code may call it for another outcome.

**What was done.** The guess [went first](outcome-behind-promise-all-is-forgotten.md), since it lost outcomes. That left `call` as the one way to
make a call whose outcome a game could not take. The fault was in the API: only the game knows which of the three programs it is, and it had no way to say.
`await client.take(promise)` now says it. An outcome is thus in saves exactly until it is taken, and a restart reports exactly those that were not.

That left a game which awaits a saved `call` in the ordinary way: it heard of that call again after a reload.

**A mend that lost outcomes.** The language does part the second program from the others: `await` reads only the promise's `constructor`, and `Promise.all` reads that and then calls `then`.
Commit 4439feab therefore counted an awaited value as had if the game saved within the next 32 microtasks, or acknowledged at any time. The third program then lost its outcome whenever other code
did either, and the manual tells a game to acknowledge regularly. A model that tested it took it out again, and restored the three tests that it had changed.

A finer form was weighed, and not built. Two microtasks that queue themselves again, one on each side of the delivery, enclose exactly the code that a value has set going, so other code's saves would not count.
But a helper that saves and then returns the value to a `Promise.all` is inside them, and so is a queue that starts and saves the next purchase. A repeat has the same request ID, so a game can
pass over it. A loss it cannot see. The repeat therefore stays.

**No SDK can do better.** After `const value = await first`, one program shows the value and another puts it into a variable for later. Neither touches the SDK, and both then save.
The saves are equal, yet a reload must report the outcome only to the second. So the game has to say which it is, as `take` does.

| Other option | Trouble |
| --- | --- |
| `acknowledge()` covers every promise that has resolved | It loses the outcome of the second and third programs, which the manual promises to keep |
| Count a `save()` in the microtask that follows the promise | It misses a game that awaits through a helper, and loses the outcome of one that saves its next call before it records this one |
| Count an `acknowledge()` that the awaiting code itself makes | A helper that acknowledges and then returns the value to a `Promise.all` makes the very same calls, and would lose it |
| Flag the repeat as one whose promise had resolved | The flag would be set in all three programs, so a game could not act on it |
| Report such outcomes by another event after a restart | A game that listens only for `finished` would lose them |

**Tests.** "a reload reports a value that waits in `Promise.all`" fails with that commit's mend. Two tests of a bare `await` are expected to fail.
The second cannot pass together with the test after it, "a reload reports a value that a helper has awaited", since the SDK sees the same calls in both.
