# A reloaded client waited for its own acknowledgement

Script: `reloaded-client-waits-for-its-own-acknowledgement`. Found by a model that tested the latest mends. It came from the mend of
[twin-acknowledges-anothers-outcome](twin-acknowledges-anothers-outcome.md).

**How it showed.** In a nearly full world, a client was restarted from a save that was one call old. Its 24th call never finished, in 5 runs of 8.

**Cause.** The SDK left the unknown outcome, and so all later ones, for a twin. The world let that stream keep 23, and held the next request until some were acknowledged.

**Why only sometimes.** That was not settled. The world rations outcomes only while its streams take over a sixteenth of the limit, and the script checks only the whole world's
size. Its own crowd is rationed as it grows, so it probably ends close to that line. A copy of the script asked for a new stream at the end, which is refused just when the streams
are that large. It was refused in all of 14 runs, but all 14 hung, so none shows the other side.

**Options.** Only the first and the last were built.

| Option | Trouble |
| --- | --- |
| Give the twin 15 s, as [another mend](acknowledged-calls-wait-for-ever.md) had done by then | A lone client still stands still for 15 s. By reading, a full world also refuses its calls once it keeps 4 KiB. |
| Give it 1 s, or fewer bytes | The refusals stay, and a ration can be one outcome. |
| Leave nothing for a twin | Chosen, in all three SDKs. |

**Cost.** While two tabs with one save evict each other, more calls end as unknown: 162 of 4,385 in the run from before that mend, against 19 of 4,223 with it.

**Tests.** The scenario `09-older-save-acknowledges` needs no full world: it checks that the outcome is gone two calls later. It takes the place of `09-twins-outcomes`, which
asked for the opposite. "a call that waits behind 1 of a twin's gets outcomes acknowledged" now allows 1 s rather than 15, and was seen to fail without the fix.
