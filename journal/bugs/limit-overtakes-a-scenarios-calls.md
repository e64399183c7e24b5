# A limit overtook the calls of a scenario

**How it showed.** `10-call-limit` failed once with the blocking adapter, at a load average of over 200. Its output was not kept.

**Cause.** A `send` step only writes a line to the adapter. The next `limit` step put its limit into whichever frame came next, and a heartbeat could bring it before the adapter had read that line.
The call was then made under the new limit. The blocking adapter is the most exposed, since it reads no line while it waits for a call.

Starving the whole run of CPU time did not show it, in 13 runs beside three busy loops on one CPU and five beside twelve. Holding that one line back for 0.7 s failed at once, with call 5 committed where it should be refused.

**Fix.** The step first waits for the client's report of its state, which comes after all earlier commands. The scenario is unchanged, and passes with that line held back.

**Not traced.** `10-moves` failed once in TypeScript under such a load, and its output was not kept either. It passed all 21 runs beside those busy loops. It allows no disconnection,
so a node that is silent for 1.5 s would fail it, but that is a guess.

**Looked at again for 0.5.0.** It passed all 186 runs in TypeScript at load averages of 120 to 285 on 32 cores. Reading found no race in its steps, since each drain waits until the client has moved, and counts are awaited.
Freezing processes during the first drain then showed two ways to fail, both as an unexpected disconnection.

| Frozen | For | Failed | Why |
| --- | --- | --- | --- |
| The nodes | 1 s | 0 of 2 | |
| The nodes | 2.5 s | 2 of 2 | The client gives up a node that is silent for 1.5 s. |
| The adapters | 2 s | 0 of 2 | |
| The adapters | 6 s | 1 of 2 | A drained node closes a client that has not moved after about 5 s. |

Both are intended, so nothing was changed. Which of them the one failure was, if either, is still unknown.
