# Retries never left a broken address

**Found by** a model that tested the connectors.

**How it showed.** A name had two addresses, and the first answered 503. The request was given up, and the second never saw it.

**Cause.** A retry starts at the next address only when it connects, and the pool always had a connection to the first.

**Fix.** A retry to a name with several addresses makes a connection of its own. That costs it a handshake.

**Test.** `a_retry_leaves_an_address_that_answers_503_on_a_kept_connection`.
