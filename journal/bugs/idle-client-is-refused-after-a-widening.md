# An idle client's call was refused after a widening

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

**On real nodes.** That mend had met only a fake node. A model that tested it let 3.3 MB of updates and a publish pile up for about 8 s. `Flush` then waited its whole second,
and the call was still refused, on .NET and on Mono. The first guess was that datagrams held the stream up. But the node had dropped the slow reader, so behind the backlog
lay no schema and no answer, only the connection's end. The call was written into that connection, counted as sent, and so kept its old types on the next one.
Now the end of a link also ends its reading ahead, and no call is written into it. The same call commits in 0.3 to 0.5 s. The test is `ACallIsNotWrittenIntoALinkThatHasEnded`.

**Rust had the fault too.** A `Connection` reads only inside its methods, and `call` sent before it read.

| Option | Trouble |
| --- | --- |
| After a pause, a pool empties the socket before it sends | Tried, and still refused: most of a backlog waits in the node |
| Always wait for a look-up after a pause | Every occasional call would take two round trips |
| After a pause, `call` polls once, and waits for a look-up only if that brought over 16 KiB | Chosen |

The test is `a_call_after_a_pause_goes_by_a_schema_that_came_meanwhile`. A call that is made through `client_mut` or a `Pool` goes by the schema of the last poll.
