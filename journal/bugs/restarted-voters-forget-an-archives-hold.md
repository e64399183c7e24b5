# Restarted voters forgot an archive's hold

**Found by** a model that tested the operator's tools.

**How it showed.** The command was stopped, two voters restarted, and the third was paused for 10 s under load. It caught up from a checkpoint, and the archive, which was back after 30 s, lacked 599 commits. The command reported that gap.

**Cause.** Holds lived only in each voter's memory. The promise counted on one voter that had not restarted, but that one can lose its log by lagging.

**Fix.** From level 6 on, a voter tells the other two of its holds every second, with the time that each has left. A voter takes only a hold that it lacks or that has moved on, so they cannot renew one for each other.
A rolling restart now keeps the hold too. Storing holds on disk would also cover all three being down at once, but needs a new file and a write every few seconds, and was not built.

**The first form was too slow.** Another tester restarted the voters in turn under load, and 8 of 17 pruned while they caught up, before the next second's telling. A voter now tells its holds along with its answer to one that has restarted, and that one prunes nothing that an archive could need until it runs.

**Cost.** One new message between voters, which is sent only while there are holds.

**Test.** `voters_that_restart_in_turn_keep_a_hold_until_its_own_end`.
