# Open: a value that was had beside a stopped call is reported again after a restart

Found by a model that tested the SDKs' mends, with `call-beside-a-stopped-one-is-reported-again`. It is in TypeScript, with `manualAcknowledge`.

**How it showed.** Two `call`s are made together and saved. The game awaits the first, and the client stops while the second is pending. After `reconnect()` the
second finishes, but the first stays in saves. A restart reports its outcome again, under the same request ID. It does not run again.

**Cause.** The SDK guessed that the game had a value once the promise of the last call of its turn resolved, and the stop had rejected that promise.

**No exact mend exists.** Waiting for the last call to finish, rather than for its promise, would end this repeat. But if the two were in one `Promise.all`, the stop has
rejected that, and the game never gets the first value. The SDK sees the same in both cases, so it must either repeat the one or lose the other.

All that the SDK can see of a promise is that its `then` is called, and with what. These programs look the same up to a save and a restart:

| Program | Has the game had the first value? | The save must |
| --- | --- | --- |
| `show(await first)` | Yes | drop it |
| `Promise.all([first, second])`, after the stop has rejected `second` | No | keep it |
| `Promise.all([wrapped(), second])`, where `wrapped` is `async () => await first` | No | keep it |

The first and the last both reach `first` by an `await`, so no inspection of `then`'s arguments parts them. Nor can the value tell that it was read, as `outcome` does: it may be a number.
A later `acknowledge()` proves nothing either, since other code may call it for another outcome.

**What was done.** The bug is not mended, and is wider than it was. The guess [is gone](outcome-behind-promise-all-is-forgotten.md), since it lost outcomes. So a saved `call` whose value only its
promise has had is repeated, with or without a stop, and the manual says so. A game that keeps a `finished` listener, or reads `outcome` from `send`, gets no repeat.

**Tests.** "saves keep ... values that a ... had beside a stopped call". The case of a promise is expected to fail. For a time it asserted the repeat instead. The case of a `Promise.all` holds what any mend must keep.
