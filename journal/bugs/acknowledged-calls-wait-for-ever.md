# Calls waited for acknowledgements that never reached the writer

Scripts: `busy-client-never-acknowledges` and `acknowledged-calls-wait-for-ever`. Found by a model that tested the clients.

**How it showed.** A world that is nearly full leaves a request unread until its stream's earlier outcomes are acknowledged. Of 50 calls made at once, 28
finished, and the rest still waited 70 s later on a live connection.

## In the SDKs

**Cause.** An SDK acknowledged only in a new request or in its heartbeat, and any message put the heartbeat off. Even an idle client stood still for 15 s.

**Fix.** An acknowledgement has its own clock, which only a request or an acknowledgement resets. It is due after 1 s if a request is waiting, and otherwise
after 15 s. Acknowledging each outcome at once was not tried: it would add a message and a record to each call.

Outcomes that are left for a twin could hold a request up in the same way, by reading. They are now acknowledged once a request has waited 15 s with all else
acknowledged. A twin that comes later than that is told that its outcome is unknown. Later, [nothing was left for twins](reloaded-client-waits-for-its-own-acknowledgement.md) any more.

**Tests.** `a_busy_client_acknowledges_and_sooner_if_a_call_waits`, `ABusyClientAcknowledgesIfACallWaits`, and in TypeScript "a call that waits behind … gets
outcomes acknowledged", which alone covers the twin's. The conformance suite's one world is never short of memory, so it has no scenario for this.

## In the node

**Cause.** A node noted the `acknowledged` of a later request, and passed it on only inside that request, which the writer dropped as early. It then took each
heartbeat for a repeat, and sent the waiting request again with its old figure. An `Acknowledge` that was lost in a failover was never sent again either.

**Fix.** Whenever a node sends its oldest request again for want of an answer, the latest acknowledgement goes before it. That covers both ways, and
adds nothing to a call that is answered in time. The writer records an acknowledgement only if it is news.

**Test.** `a_request_that_is_sent_again_brings_the_latest_acknowledgement`.
