# A Rust client's first move to each host name failed

Found by a model that tested moves, by reading. Every test of moves had used IP addresses.

**Cause.** The attempt started the name's look-up and gave up, counting on the next attempt. That one avoids the node which has just failed. With a dozen edges, a client could
use up a drain's 13 attempts on look-ups, and was then disconnected.

**Fix.** The attempt waits for the look-up, within its usual patience.

**Test.** `the_first_attempt_at_a_move_waits_for_the_next_nodes_name`.
