# A cut login lost the hook's events without a mark

**Found by** a model that tested the clients at a7d56ffb.

**How it showed.** A client subscribed to events before it connected. Its first connection was cut after the login had committed. The hook ran once, and the client got neither its event nor a mark.

**Cause.** The second login's events start at that login. The SDKs marked a snapshot only if the cache had had a table of events before.

**Fix.** Each SDK notes the changes of queries in a Hello that got no snapshot. If one names a table of events, the update that answers it is marked. That is judged at the answer, since a new client
has no schema before. The events still do not come, and the mark is also set if the first Hello never reached the hook.

**Tests.** `a_change_on_events_in_a_hello_that_got_no_snapshot_lacks_events`, and its likes in TypeScript and C#.
