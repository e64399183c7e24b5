# A restore made a second live world on a machine with a new number

Found by a model that tested the voters, with `restore-beside-a-world-that-calls-another-number`, in 5 of 5 runs.

**How it showed.** The old voters 2 and 3 serve, and keep dialling voter 1's address. That machine is used again, with the same keys and port, as voter 2 of a new cluster. `restore` succeeded, and both worlds committed.
The manual said that it refuses.

**Cause.** The [earlier mend](restore-beside-a-world-that-calls.md) learns of a live world from a query. But a node that reaches another number than it has dialled hangs up in the handshake, before it has proved who it is. The new voter
only logged "early eof".

**Fix.** A voter with a working primary now sends a proof of a third kind before it hangs up. The other end makes no link of it, and tells its replica, which refuses a founding just as after a query.

**Options that I only thought through.**
- Taking every broken handshake for a live world would let anyone without the keys block a restore, and so would one old voter that commits nothing.
- Keeping the link and sending a query over it would put two processes under a name that the dialler never asked for, in a world that is healthy.

**Left.** A serving voter dials only lower numbers. So nobody calls the machine of the highest, and it cannot know.

**Cost.** 32 bytes in a handshake that fails anyway. A node of the last release that is dialled in this way logs "it holds another world's keys" in place of "early eof". Links that work are unchanged.

**Tests.** `a_node_learns_that_a_voter_with_a_primary_dials_it_for_another` on real sockets, with and without TLS, and `no_world_is_restored_on_a_machine_that_a_serving_one_dials_for_another_number`.
