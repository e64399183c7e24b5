# A device was thrown out by its own earlier attempt

Found by the simulator's new seeds for one device, as 3000000225. A model wrote them. One that tested the SDKs showed it on real nodes, by pausing a voter for 4 s, as `paused-node-throws-out-the-only-device`.

**How it showed.** A node died just after it had passed a Hello on. The client signed in at another node, played, and was then `Denied` though no other device had come.

**Cause.** The dead node's `Open` arrived late and started a session, whose hook ended the real one. An `Open` without a stream counted as late only if one of its player's newer streams had been resumed.

**Fix.** It also does if one of them has its sign-in's ID. A node whose client still waits then asks again.

**Test.** `a_late_open_from_a_dead_node_does_not_end_its_own_clients_session`.
