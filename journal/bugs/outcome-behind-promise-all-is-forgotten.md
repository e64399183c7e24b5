# An outcome that only a `Promise.all` had was dropped from saves

Script: `outcome-behind-promise-all-is-forgotten`. Found by a model that tested the SDKs' mends. It is a gap in the mend of `acknowledge-forgets-unread-outcome`.

**How it showed.** A TypeScript game saved two purchases and awaited them together. The first committed, the game saved again and died. After the restart
only the second was reported. A race that a timeout had won did the same.

**Cause.** Any `then` on the call's promise counted as the game's having the outcome.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Tell `await` from a combinator: both read `constructor`, and only the second calls `then` | An `async` wrapper inside the `Promise.all` brings the bug back, and transpiled code has no `await`. |
| Only a listener counts | A game without one is told of its last 256 purchases again at every restart. |
| The outcome counts as had when the game reads `outcome` | Chosen. C#'s `Result` works so already. |

A game may await a labelled call and never read it. That must not stall the stream, so such a call is forgotten once it would shut the window, like one without a label.

**`client.call`, at first.** It resolves to the bare value, on which nothing can be watched, so there `then` still counted. Such a call has no label and shows no ID, so
a restarted game could not tell which it was. In Rust and C# the game's own code takes each result, and they have no such gap.

That was looked at again, and left. A restored call has no promise, so a game hears of it only through a listener. A game that keeps its `finished` listener,
as the manual's does, has had each outcome before any promise does ("a listener has a call's outcome though a `Promise.all` still waits"). One without a
listener would hear nothing after a restart, whatever the save held. That leaves a game that listens only at its start, and for it the manual says that
`call` counts once its promise has passed the value on. Two mends were weighed, and not built. Never counting `then` would keep 256 outcomes unacknowledged,
so that results of 2 KiB would get all later calls refused as `OverBudget`. Waiting for the calls that were pending beside it would still miss a `Promise.all`
with a timer in it, and would report outcomes again that the game has had.

**`client.call`, in part.** A later attempt found no exact mend either. `Promise.all(items.map(async ...))` and a few separate `async` functions do the same things to
the call's promise. So the SDK must risk either losing an outcome or reporting it again.

| Option | Trouble |
| --- | --- |
| Never count `then`, now that unread outcomes get no calls refused | Each restart reports up to 256 calls again, some of them as unknown |
| Wait for all calls that are pending beside it | A game that also sends moves would nearly always save a purchase that it has had |
| Wait for the other `call`s of the same run of the game's code | Chosen then. That is how a `Promise.all` gets its calls, with or without wrappers |

That guess failed both ways. A `Promise.all` with a timer in it, and a race that was over, still lost the outcome, and
[a value beside a stopped call](call-beside-a-stopped-one-is-reported-again.md) was reported again.

**`client.call`, in the end.** The guess is gone: its promise never counts. One rule is left, that an outcome is had when a listener is told of it or `outcome` is read.
No exact rule exists, since `await call` and `Promise.all([(async () => await call)(), timer])` do the same to the promise. Counting a resolved promise at the next
`acknowledge()` was weighed too, but another purchase's `acknowledge()` would then lose this one. The spacing of promises by microtasks went as well, since only the guess needed it.

In Rust, `wait` returns the outcome to the game's own code, and a wait that times out hands nothing over. C# has no `Task` for a call, so only the game's own `await`
can feed a `Task.WhenAll`. That is like reading `outcome` in a wrapper, and its manual now says so.

**Cost.** With `manualAcknowledge`, one more object and promise for each call. An outcome that is awaited but never read is reported again after a restart. That now
includes every saved `call` that finishes while there is no `finished` listener, up to the last 256, and such a game has 15 to 31 calls on their way at a time.
A game that keeps the manual's listener pays nothing. An outcome that stays unread for 256 more calls is still forgotten, or saves would grow without end.

**Tests.** "an outcome that only other promises have had stays in saves" failed before the first fix. "a call's value stays in saves, unacknowledged, beside a timer" had been
expected to fail, and now has a race too. "values that no listener has had hold no call up, and saves keep only the last 256" bounds the cost. Two older tests expected an
awaited `call` to leave saves, and now expect it to stay. A third tested only the guess, and is gone.
