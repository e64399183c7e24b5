# Predictions, expiry and snapshots in slices

**The problem.** A model that built an action game wrote prediction and interpolation itself, and saw every stale step run after a stall. A snapshot was also one step in Rust and TypeScript, whatever the frame's budget.
The options were weighed by reasoning, and only the chosen ones were built.

| A prediction is | Trouble |
| --- | --- |
| Rows that are written into the cache and taken back | The cache would no longer equal a committed offset, and splices need the committed bytes |
| Rows that lie above the cache | A second step would build on a first that was refused, and another player's change to the row would be hidden |
| **A function that runs afresh on the cache** | Chosen. It is kept with its pending call, so it goes in the same step as the call's changes come. It costs a run of each pending prediction a frame |

An interpolator that glides from each version to the next makes a resting row jump, since its last version is minutes old. Such a row sets off half a delay before its new version.

**Expiry** is a time on the nodes' clock, which the writer checks. A duration would start again at each repeat of the request. The protocol's first layout put it at the end of every request.
It became an action of its own, so that other calls and the writer's inputs keep their bytes.

**Blocks** are applied to stores beside the cache, and compared with the old ones in slices. A table that stays is copied first if the work may pause. A block of under 32 KiB (16 in TypeScript) never pauses, so a moving view copies nothing.
