# A publish and a query that was given up jammed an administrator's calls

Found by a model that tested the clients and connectors. It came with the mend that keeps an SDK's outcomes from HTTP callers, so release bb8e745 does not have it.

**How it showed.** After a publish through a node, an administrator's query there was interrupted. From the 256th on, each of that identity's calls without an ID got `over_limit` (345 of 600, in 4 runs of 4), and the next publish failed as a protocol violation.

**Cause.** A publish or a command to a timer was sent with no mark of its own, and so got the connection's, as an SDK's calls do. Giving up a query opens its session again. The new session took that outcome for a game's, which it must not acknowledge.

**Fix.** The one function that sends such requests gives them a mark that no SDK can have. Cancellations keep the connection's, since they are told apart by their outcome. Marking the sessions that the pool owns was the other option, only reasoned about;
a caller can learn such a stream's number from an answer and name it, so the node would have had to remember more.

**Cost.** None.

**Test.** `an_administrators_calls_go_on_after_a_publish_and_a_query_that_was_given_up`, in `crates/cli/tests/all/reads.rs`, failed before with that error.
