# On disks with slow reads, the scrub starved a new edge and moved the primary

Found by a model that tested the links (`scrub-starves-downloads-on-slow-reads`). With reads of 200 ms on all three disks, a checkpoint of 6 MB was not
delivered in 90 s, and there were 4 elections.

**Cause.** A step of the scrub was asked for each second, however long the last took, and one turn of the disk's lane did all that had piled up. Chunks
waited behind ever longer turns. The primary took that wait for a hung read, and handed over to a voter that was as slow.

**Fix.** The lane scrubs one record in a turn, and none in a turn that reads chunks. A step that is asked for while one runs adds nothing. A read for
a peer counts as hung only after 2 s more than twice what this disk's last reads took, in the scrub or for peers.

Waiting for each step's answer before asking for the next was considered. A chunk would still have waited for a whole step, which is seconds on such a disk.

**Result.** The edge serves after 18 s, with no election.

**Cost.** Just after a disk has come back from a hang, the next hung read is noticed later, until a step of the scrub has measured it again.

**Test.** `a_chunk_waits_for_no_scrub_and_steps_that_pile_up_count_once` in `log`.
