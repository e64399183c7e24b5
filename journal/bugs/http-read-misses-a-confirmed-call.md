# An HTTP read could miss a call that had just been confirmed

It has no script. The model that wrote [fresh-reads.md](../fresh-reads.md) chose it, and the manual stated it.

**How it showed.** In a new test, a call commits through a voter while an edge is paused, and the edge is asked as it wakes. In its 25th round it answered with the count
from before the call. A back end behind a load balancer does just this, and has to know of `min_offset` to be right.

**Cause.** A node's proof that it is not behind was good for 250 ms.

**Fix.** A query or a read of the schema now waits for a proof that was begun after it came. Readers that wait together share one. A query with a `min_offset` has said
what it needs, and keeps the old rule, so a program that cares for speed can have it.

**Cost.** One commit's time for each read, or up to two if it arrives during another's. A node that is read without a pause has one small record on its way at all times.
On a machine with twice as much load as cores, one reader of a row got 136 answers a second, where bb8e745 gave 456. Thirty-two got 747, against 1,222. Those are single runs of 3 s,
and the reading program was itself a limit.

**Test.** `a_read_shows_a_call_that_another_node_has_just_confirmed`, which failed before the fix.
