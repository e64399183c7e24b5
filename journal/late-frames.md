# Frames that wait for an overloaded thread

**Problem.** In an overload, watchers waited 1.8 s while callers waited 67 ms, and the writer was not held back. There were two causes, both found by reading.
Callers' frames had seven turns in eight. And a session thread reads commits before it writes frames, so it reported them as applied while their frames aged.

**Turns.** Once the oldest frame is 60 ms past the longest hold, held frames get three turns in four. A frame that waits for the network's ration or the operator's limit does not count as late.
In a simulated thread with 600 watchers and 100 callers who call all the time, the longest waits were 420 ms and 20. The test now requires at most 150 and 100.

**Pressure.** A group whose frames stay late keeps the delta batches that they carry. Its node then reports those as not applied, and the [writer's window](surges.md) does the rest.
That window already covered the router and the groups' reading, since a batch counts as unread until all have dropped it.

| Option | Why not, or why |
| --- | --- |
| A late group stops reading commits | Callers' results would wait too, and a long backlog closes clients. Reasoned, not built |
| Any late frame holds the writer back | The survivors of a failed node are late for a second or two. Calls would then be refused at the peak. Reasoned, not built |
| Only what is over 250 ms late does, once that has lasted 4 s | Chosen. Both figures are judgements |

**Cost.** A long overload of most nodes' session threads now refuses some calls, where it used to make every change late.

**Not shown on real nodes.** One try on a full machine gave 5,000 players of `uneven.toml` under two cores of servers. The old and the new code both collapsed, with clean audits, so it says nothing of these figures.

**Tests.** `late_frames` in `engine/sessions`. Both tests failed without their mends.
