# A call whose signature had just changed was called unknown

Found by a model that tested the mends of the clients. It is the rest of [a lagging node's denials](admin-http-answers-from-a-stale-node.md).

**How it showed.** After a confirmed publish had changed a call's parameters or result, an administrator's call at an edge that was 300 ms behind got `unknown_call` with `retry: false`, for 5 kinds of change out of 5.

**Cause.** The JSON fitted the old types too, so the edge sent it under the old call's number, which the writer no longer knew. A player's call can meet the same if the publish falls between its login and its turn.

| Option | Result |
| --- | --- |
| Catch up before each of an administrator's calls | Only reasoned about. Every call of a back end would take two commits, and a publish could still fall between them. |
| Send it again inside the node | Only reasoned about. That cannot serve a caller who chose the ID, since the refusal has used it. |
| Say what happened, and that a new try will help | Chosen. The outcome follows the publish, so by then the node has the new schema and can tell a changed call from a dropped one. |

The answer is the outcome `refused` with the code `unavailable` and `retry: true`, also when the ID is repeated. Callers already take a new ID after such an answer.

**Cost.** None in speed. The first such call at a lagging node is still refused.

**Test.** `a_call_that_a_publish_has_changed_on_its_way_is_not_called_unknown`, in `crates/cli/tests/all/reads.rs`, failed before.
