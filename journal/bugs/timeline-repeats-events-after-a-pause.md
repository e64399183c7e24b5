# The timeline repeated events after a pause

**Found by** a model that tested the console and the example's page in a browser.

**How it showed.** A publish and an election each appeared twice, the second time when a paused edge woke.

**Cause.** A node dated all that it found as new.

**Fix.** After a gap between its looks, a node tells when it stopped, and nothing that it finds while it catches up.

**Test.** `a_node_that_wakes_tells_when_it_stopped_and_nothing_that_it_missed` in `server/node`.
