# A player's only device was denied

**Found by** a model that tested the mends of sessions.

**How it showed.** A client lost its first Welcome and signed in again. At its next reconnect it heard "you signed in on another device". So did a twin
that had left a shared stream.

**Cause.** The hook ended the session that the client had left behind, and that ending kept the ID of its sign-in.

**Fix.** A session that opens takes its ID from the player's other streams.

**Test.** `a_client_whose_retry_has_ended_its_own_first_session_is_not_denied` in `engine/writer`.
