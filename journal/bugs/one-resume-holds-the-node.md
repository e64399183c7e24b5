# One resume held the node for two seconds

**Found by** a model that tested the mend of `resume-reads-a-hidden-rows-value`. A view followed its player's avatar, which moved 4,000 times while the client was away.
During the resume another player's calls took up to 2.1 s.

**Cause.** To read the avatar at an old offset, each move passed all its later changes, which is quadratic. The forecast counted a sixteenth of that, and what it admitted had no limit.

**Fix.** [Replays go in slices](../replays-in-slices.md). That alone would spare the others, and leave this player with a snapshot after 5 s. So a look-up by primary key first
looks in the commit at that offset and in the next, where a followed row that has just moved always is. Calls now took up to 23 ms on a busy machine, and the client got its replay.

**What is left.** A view that follows two busy rows still passes the later changes of one at each move of the other, in slices.

**Test.** `a_view_that_follows_a_busy_row_is_replayed_in_linear_work`, in the views.
