# A returning client waited 5 s for its Welcome

**How it showed.** In [a recorded run under faults](a-marked-snapshot-had-the-earliest-events.md), a client that was 30,000 commits behind waited 5 s on a voter that had just restarted. Its calls waited too.

**Cause.** Catching up got one slice of about 0.1 ms in each turn of the committed thread, however long that turn's commits had taken. On a node that is short of CPU time turns are tens of milliseconds apart,
and one that has just started gives three in four to filing its indexes. The client then got under a hundredth of the time, until the limit of 5 s gave it a snapshot. This was found by reading, and shown in the sessions' rig. The recorded run was not repeated.

| Option | Result |
| --- | --- |
| Give a resume up after 1 s | Not built. The snapshot seeks its events in the same slices, and would lack them more often |
| Send the Welcome before the rows | Not built. Clients send no calls until they are live |
| An eighth of the time since the last turn, up to 4 ms, while the client awaits its Welcome | Chosen. With 50 ms between turns, the wait fell from 3.2 s to 0.15 |

**Cost.** Such a node has up to a quarter less time for commits while clients come back to it, since two lines may each take that eighth. Other reads keep their short slices.

**Test.** `a_client_that_is_far_behind_is_soon_welcomed_by_a_node_that_has_few_turns`.
