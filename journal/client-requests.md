# When a client numbers a call, and when it gives a node up

## Numbering

A request ID is a stream and a sequence number, and a client can restore both from a save. The save may be older than
the stream: the process may have made more calls before it died.

| Option | Trouble |
| --- | --- |
| Number a call when it is made | After a stale save, a new call takes an old call's number and is told that call's outcome, without running |
| Number it when it is sent | A call that is saved, then sent, then restored has no number in the save, and runs twice |
| Number it when it is made, but not before the first welcome | `save` has nothing to return until then |

The third is built; the first two were ruled out by reasoning. Planting the first in the TypeScript SDK made the
`09-restart` scenario fail: the new call reported the old call's balance, 89, instead of 87.

Outcomes are acknowledged as they are reported, so a crash just after one makes it unknown to the next process. A
program that cannot accept that acknowledges by hand, after storing the outcome.

## Timeouts

Timeouts grow so that a slow link gets through in the end. At first they grew with every failure. The simulator showed
what that costs: during an election nodes refuse at once, four such refusals raised the wait for a welcome to 12 s, and
one silent machine then held a client for that long. Now only timeouts count, and the wait grows once there have been
as many as there are nodes.

## One suite for all SDKs

The scenarios are data, but a runner in each language would repeat the checks and the cluster's set-up. So there is one
runner, and an SDK supplies a process that speaks JSON lines. Killing that process is also a real crash.

Three bugs were planted in the TypeScript SDK, and each failed the scenario meant for it: rounding 64-bit integers
through a double (`03-types`), reporting a change to a column that the row type lacks (`06-columns`), and the numbering
above.

The suite's first run failed for a wrong guess of its own. `08-resume` assumed that once one client had its outcome,
another client's node had that commit too. Nothing promises that, and the insert rightly arrived as a transaction.
Watchers now connect after the set-up, since a welcome does prove it.
