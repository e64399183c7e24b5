# One player's lists ran all voters out of memory

**Found by** a model that reviewed the design.

**How it showed.** One player watched a zone through 60 lists on each of three voters of 512 MiB. A burst of timers moved 120 KB in and out of that zone, and all three voters died.

**Cause.** A commit that is left to the router counted as one copy of its rows, but the router writes it once for each list. So the bound on what may wait for the session threads was passed sixty times over.

**Fix.** A keyed commit counts its rows, and the router's steps, once more for each further group that may get them. One that would come to over half of the bound takes the ordinary way, which leaves its watchers behind. The rows with which a cell table opens count too.
The first group adds nothing, since the rows that go to the router already count for it. So a game with one form of query for each table has the same batches as before.

The report also proposed to deliver each batch as soon as it is routed. With a true count that is not needed, and it would wake the session threads more often.

**Tests.** Every test of `engine/views` now checks that what the router makes is at most twice what was counted. `a_keyed_commit_is_counted_once_for_each_list_that_may_get_it` has the lists, where 120,684 bytes became 7,226,076 before the mend.
