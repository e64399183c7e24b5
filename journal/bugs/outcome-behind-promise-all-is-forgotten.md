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

**Limits.** `client.call` resolves to the bare value, on which nothing can be watched, so there `then` still counts. Such a call has no label and shows no ID, so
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
| Wait for the other `call`s of the same run of the game's code | Chosen. That is how a `Promise.all` gets its calls, with or without wrappers |

If the game awaits such calls one by one, a save between their outcomes still holds the first, and a restart reports it again. A `Promise.all` that waits for anything
else, such as a timer, and a race that is over, still count as the game. `send` has no such gap.

**Cost.** With `manualAcknowledge`, one more object and promise for each call. An outcome that is awaited but never read is reported again after a restart.

**Tests.** "an outcome that only other promises have had stays in saves" failed before the fix. Two older tests awaited a call without reading it, and now read it.
"a call's value that only a `Promise.all` has stays in saves" had been expected to fail. What is left is shown by "expected to fail: a call's value that waits for a timer stays in saves".
