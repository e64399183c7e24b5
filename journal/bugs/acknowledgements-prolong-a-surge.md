# Acknowledgements prolonged a surge

It has no script. `a_writer_that_cannot_even_read_a_surge_recovers` failed after the mends of [acknowledged-calls-wait-for-ever](acknowledged-calls-wait-for-ever.md), as a model
that was mending the sessions saw: calls were still refused 2 s after the surge.

**Cause.** A client whose call had waited 1 s sent an acknowledgement, and its node sent another before each repeat. Both were inputs of their own, for a writer that was
behind because it could not read its inputs.

**Fix.** A repeat now carries the latest acknowledgement inside it. That alone did not pass the test. With the client's 1 s made 15 s as well it passed, but a full world would
then hold calls that long. So the node keeps an acknowledgement back while a request is on its way. The next request or repeat brings it, or it goes alone once none is left.

**Cost.** A request that a full world holds may wait for one more repeat, about a second.

**Tests.** That test, and `a_request_that_is_sent_again_brings_the_latest_acknowledgement`, both unchanged.
