# A drain waited for ever for busy players

Script: `drain-never-ends`, found by a model that tested the cluster under stress.

**How it showed.** 100 players called 30 times a second on an edge 100 ms from the voters. After 75 s of `worldkeep drain`, all were still there.

**Cause.** A drain sent away only clients with no call under way, until 25 were left on a thread. These never had none.

**Fix.** It passes over busy clients for 2 s, and then takes them too. Their calls get their outcomes on the next node, as after any reconnect. The script's drain ends after 2 s. A thread with over
8,000 clients also sends them away faster, so that it needs about 8 s; at the fixed 1,000 a second, a large one used up a stop's 20 s.

Taking no more calls during a drain was considered and not built: a call that never gets an outcome on this node would still hold it.

**Cost.** A call that is under way then takes a reconnect longer.

**Test.** `draining_ends_though_every_client_has_a_call_under_way`.
