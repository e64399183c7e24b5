# A dead voter left the memory limit lowered

**Found by** a model that tested recovery on real processes. It was a known issue.

**How it showed.** A standby was short of real memory, lowered the world's limit, and was killed. Calls got `MemoryFull` until it was back.

**Cause.** Only a voter itself raised its limit again, and the world records one figure for it.

**Fix.** Each machine's profile also names its usual limit. The primary restores that for a machine which has fallen silent.
Dropping a silent voter's limit altogether would let the world outgrow a small voter during its restart. A second figure in the world would last through restarts, but needs a new record.

**Cost.** A few bytes at the end of each profile. A voter that was only cut off may come back to a larger world than it has room for just then, and waits for memory. A primary that has not heard the dead voter since its own start leaves the limit as it is, which `a_restarted_primary_knows_the_usual_memory_limit_of_a_voter_that_is_gone` is expected to show.

**Test.** `a_voter_that_dies_while_it_is_short_of_memory_does_not_leave_the_limit_lowered`.
