# After a new player's call, the client went on as the last player

Script: `unsent-call-runs-after-a-switch`. A model that tested the SDKs' mends found it in TypeScript. All three SDKs had it.

**How it showed.** In one frame a game made a call as Ann, set Bob's token, made a call and asked a query. The manual says that Ann's unsent call is cancelled.
It committed, and the query was answered with her private rows. If her call was behind a shut window, Bob's waited for as long.

**Cause.** The client switched only once its oldest call lacked a number, and sent everything on the old connection until then.

**Fix.** Once a call waits for the new player, nothing more is sent on the old connection but heartbeats. The client waits for the outcomes of the calls that
it has sent, and then switches. Switching at once would have been shorter, but would turn those outcomes into "unknown". Holding back only the queries would have left the manual untrue.

**Cost.** None on the path of a call, beyond one more comparison.

**Tests.** The scenario `09-switch-with-calls-pending`, and one in `saves.test.ts`. The end of `09-switch-while-live` checks that Bob's call does not run when the
token goes back to the first player. It kept the client from switching with an unsent call, which it expected to commit. It now does so with one that is held up on its way.
