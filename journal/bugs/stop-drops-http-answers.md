# A stopping node cut its HTTP callers off

Scripts: `stop-drops-http-answers`, found by a model that tested the operator's tools, and `sigterm-cuts-http-calls`, by one that tested the
specifications.

**How it showed.** After SIGTERM, none of 128 callers got the promised 503, and 26 of their calls had committed. Callers with no ID of their
own repeated elsewhere, and over 40 stops 6 to 15 orders were applied twice.

**Cause.** The node waited only for its WebSockets, and then dropped the HTTP threads.

**Fix.** After the hand-over the node closes its port, asks hyper to end each connection gracefully, and waits for them. A count of running
handlers was considered and not built: a handler ends before its answer is written, and a kept connection can bring the next request at any time.
The wait comes last, so that it never delays the hand-over. It lasts at most the 10 s within which a call answers by itself, with its ID. Whatever is
still under way then, such as a purge or a stalled upload, gets `outcome_unknown`.

The first version closed at once. Both scripts passed, but 91 of 128 callers still met a closed connection, which does not tell them that nothing
ran. So the node first goes on refusing calls with 503 for 250 ms, if any connection is open. A request that is written just as its connection closes
still gets no answer, but is never read.

**Cost.** An open connection delays a stop by 250 ms, and a stalled request by up to 10 s. The drain and the hand-over have 19 s and not 20, so that the whole stays within 20.
Each request registers for one wake-up; that was not timed.

**A lead that did not hold.** By reading, that last answer names no request ID, though a call may have run. But the drain closes every session within about 2 s, and a call
then answers with its ID. With two voters paused and the third told to stop under 40 callers, all 17 calls that ended as unknown had theirs. That was one run, and nothing was changed.

**Test.** `a_request_that_a_stopping_node_has_taken_is_answered`, which fails against the last release's nodes.
