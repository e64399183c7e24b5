# A call that was chosen by an erased answer ran

**Found by** a model that tested the core, by recording clients under faults.

**How it showed.** A player saw a purchase only by a one-off query or a look-up. A loss of two disks erased it, and her pending call still ran. In
`polling-client-cannot-resume`, a client that repeated a query stayed at an old offset, and needed a snapshot after a short cut.

**Cause.** A client's history went by its cache's offset alone. Answers did not move that, and each put off the heartbeat that would have.

**Fix.** A node announces its offset before an answer, which also helps shipped clients. It cannot do so to a client that is behind. For that case the
SDKs count a query's own offset as seen. A look-up's answer has no offset, so it waits for the cache, as an outcome does. That costs a few bytes for
each answer, and a lagging client's look-up and its later questions may wait for seconds.

**Test.** `an_answer_brings_the_offset_that_it_was_read_at`, the random `no_look_up_tells_of_a_commit_beyond_its_clients_offset`, and in each SDK
"an answer that is ahead of the cache counts as seen". All failed before the fix.

## Other frames put off the heartbeat too

A model that tested this fix kept a client at an old offset with rejected calls (`rejected-client-cannot-resume`). Pongs would do the same. So the sweep now announces
the offset to any client whose own has been stale for a heartbeat's period, whatever else it was sent. `frames_that_name_no_offset_do_not_keep_it_from_a_client` failed before.
