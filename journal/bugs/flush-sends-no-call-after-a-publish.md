# After a publish, C#'s `Flush` sent no call

Found by a model that tested the mends of the SDKs, with `flush-sends-no-call-after-a-publish`.

**How it showed.** A second after a publish that left a call alone, a program made that call and flushed. It disposed of the client 3 s later, and the call had never run.

**Cause.** An [earlier mend](idle-client-is-refused-after-a-widening.md) held every request while a decoded schema waited for its step, and only a poll takes steps.

| Option | Trouble |
| --- | --- |
| Hold only a call whose id has changed | `Flush` would still leave that call, and those behind it. Not built |
| Let the schema take effect early for everything | The answer to a look-up from before the publish would be read by the new ids. Not built |
| Write requests by the newest schema that has been decoded | Built. Their outcomes come after that schema's step |

**Test.** `AFlushSendsACallByASchemaThatHasComeSinceTheLastPoll`.
