# A replaced voter helped to erase commits

A model that tested replication and storage killed the primary, 1, while voter 3's seat went to the spare, 4. After the advised `go-on-without 1`, voters 2 and 4 confirmed calls.
Voter 2 then lost its disk, and 1, 2 and 3 served without those calls.

**Cause.** The roster was in force on 2 and only in the log on 1. So 1 and the emptied 2 took the answer of 3 for a seat that 4 had held.
The small model of these rules gives both voters the roster in one step, and still does.

**Fix.** A restart answer says whether the log holds a roster that is not in force. If the best log does, a voter that stays also needs an answer from the newcomer.
It learns the roster from that answer, or that the seat was not taken.

| Way to avoid that wait | Why it is unsafe |
| --- | --- |
| Neither disk reports a loss | An old copy of a disk reports none. |
| The other voter that stays has passed the restart rule | It may have been cut off all along, while this one's earlier run committed with the newcomer. |
| Vacate the seat first, and fill it in a second change | The second change has the same gap. |

**Cost.** If a voter that stays restarts within that sync, and the newcomer is not running, the world waits until it is started or `go-on-without` names it.
The simulator's operator now starts a newcomer for which a status asks. Answers have one more field, which earlier releases skip and do not send.

**Left.** If 1 keeps running, and 2 and 4 are both away, `remove-voter 2` is still accepted on 1. That gives up their commits, by a second consent that contradicts the first.

**Tests.** `the_voter_that_left_does_not_make_up_for_a_lost_disk` cuts a swap after each message, with an empty and an old disk.
`voters_that_restart_during_a_swap_can_be_told_to_do_without_the_spare` covers the way out.
