# Clients of 0.1.0 lost events in silence

**Found by** a model that tested the mend of `resume-reads-a-hidden-rows-value`. Connected players had a `LIMIT` on their own rows. When a move left them behind, 17 of 40 got a
snapshot, and none of 100 public shouts.

**Cause.** The forecast counted the whole table for any sorted search, and refused the replay. A client of 0.1.0 takes no events in a snapshot, and cannot see the mark that says so.

**Fix.** [Replays go in slices](../replays-in-slices.md), so these get their transactions. Where such a client still needs a snapshot, the node works out the events that it
would lack. If there are or may be any, it closes the connection as `Unavailable`. The client reconnects by itself, and its program sees a disconnection, after which a snapshot never had events.
A publish whose own events concern the client does the same.

Sending the events in transactions of their own was not built: the cache would be wrong at their offsets.

**Cost.** A reconnect, where there was a silent gap. In a fuzzer's run with such clients, 65 snapshots became 2 reconnects.

**Test.** `an_old_client_is_disconnected_rather_than_miss_events_in_silence`, in the sessions.

**Since 0.2.0,** nodes refuse clients of 0.1.0, so the code and the tests that served those [are gone](../client-protocol-2.md).
