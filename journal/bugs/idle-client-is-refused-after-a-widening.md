# An idle C# client's call was refused after a widening

Found by a model that tested the SDKs as a game uses them, with `idle-client-is-refused-after-a-widening`.

**How it showed.** A program without frames called 5 s after a publish had widened a parameter, and was refused with `UnknownCall`. The same call then committed.

**Cause.** `Poll` sends before it takes the steps that wait, so the call went under the old schema's id.

**Fix.** A request is written by the newest schema that has been decoded, even if its step still waits. Taking all steps first was not built, since it would delay every call by a frame's budget.

The first mend held requests until that step, which [broke `Flush`](flush-sends-no-call-after-a-publish.md).

**Test.** `ACallWaitsForASchemaThatHasComeSinceTheLastPoll`.

**Behind a backlog.** Another model showed with `idle-client-with-a-backlog-is-refused` that the call was still refused, 4 times of 4, if over 1 MiB of updates wait ahead of the schema.
The connection has stopped reading by then. The call has not run, and commits if it is made again.

| Option | Trouble |
| --- | --- |
| Read on | A client that is not polled would grow without bound |
| Hold calls while the backlog is full | `Flush` would again send nothing, with or without a publish |
| Make the refused call again | It would run out of order, and under another ID |
| Read on only when a call is to be sent, up to an answer from the node | Chosen, and the only one built |

A call that finds the backlog full first sends a look-up of the ID 0-0. Its answer comes behind all that the node had sent, so the link reads until then, and the call goes by
the newest schema. That ends after 1 s or at 32 MiB at the latest, and happens once for a call. `Poll` does not wait for it, and `Flush` does. A client that keeps up pays nothing.
A publish that commits while the call is on its way still gets it refused, as in any SDK.

**Test.** `ACallIsSentByASchemaThatComesBehindAFullBacklog`, which was expected to fail.
