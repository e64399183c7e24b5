# An HTTP request whose login waited 10 s left a stream behind

It has no script. A model that tested the mends of HTTP hang-ups saw it by reading.

**How it showed.** One player kept 600 queries under way, each over 100,000 rows with no index. In 40 s, 594 were answered "the primary did not answer in time", though it had.
The world gained 54 streams every 10 s, each for an hour.

**Cause.** A Welcome waits behind its player's reads. The HTTP session gave up after 10 s, and so never learned which stream the world had issued.

**Fix.** A login that has committed is sent empty frames while it waits, and each now renews the session's patience. Answering 503 and letting the login go on by itself was
not built: every retry would add one more to the same line. In the same run the world then stayed at 604 streams, and no request failed.

**Cost.** Such a player's request waits for its turn, however long that takes, as its queries already did.

**What is left.** A login that commits only after its node has given up on the primary still leaves a stream, as a WebSocket's does. That is at most one for each request that was under way.

**Test.** `a_login_that_has_committed_waits_for_its_turn_but_not_for_a_silent_thread`.
