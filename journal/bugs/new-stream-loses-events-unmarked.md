# A client on a new stream lost events without being told

Found by a model that checked clients' records against the promises.

**How it showed.** Two clients shared one save, so one of them moved to a new stream. Its next snapshot lacked the events since its last update, and `lacks_events` was false.
That happened 54 times in two runs of about 200 s, with the Rust and TypeScript SDKs.

**Cause.** Since [a login's snapshot has events](connect-event-lost.md), a node said that it had all of them unless the Hello resumed a stream. But a client that gives up its stream
sends no resume either, and has had a cache.

**Fix.** A snapshot for a Hello without an offset never claims to have all events. A first login is still not marked, since an SDK marks a snapshot only if it was watching events before.
Having each SDK remember that it had left a stream would have taken three mends, and a rule for every other client.

**Test.** `a_snapshot_on_a_new_stream_does_not_claim_to_have_all_events`, in the sessions.
