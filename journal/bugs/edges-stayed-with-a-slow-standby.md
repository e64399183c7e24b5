# Edges stayed with a standby that was slow but never silent

**Symptom.** [On separate machines](../wake-ups.md#what-they-answered), a host took 2.5 cores from one standby, and 22% of the calls were refused. Traced calls spent 68 ms on links where 8 is usual, and the slowest 503.
Two voters were healthy.

**Cause.** An edge left its main source only for silence, or for a second of lag, and went back soon after to share the edges evenly. Meanwhile the main source's window also limited the calls that go straight
to the primary. The feed's second copy hides the rest of the delay, but only until it meets a queue.

A model that tested the writer reproduced this in the cluster's simulated tests, with one standby's round trips to its edges growing to 300 ms. Calls had a p99 of 264 ms.

**Real nodes did not show it clearly.** A standby was stopped for all but about a millisecond in every 25 to 40, on a machine so busy that the bots ran seconds late. Four runs refused 0, 52, 0 and 2% of their calls,
but traced calls spent under 4 ms on links in each. So it is only our reading that the separate machines had this fault.

**Mend.** Both sources keep saying how far the log is durable. An edge changes them if the main one stays over 50 ms behind the other for 0.2 to 0.7 s. It goes back only once that one is on time, and no sooner than
after 4 s, which doubles each time.

| Simulated, p99 in ms | Before | 7672d454 | Only while the second source sends a copy |
| --- | --- | --- | --- |
| The slow standby | 264 | under 12 | 3 |
| Both standbys' links are nine tenths full, and one is halved for a second | 669, 660 | 7,981, 7,824 | 669, 660 |
| Each connection to an edge is a little too narrow | 2,275, 2,251 | 7,229, 7,275 | 2,272, 2,247 |

The first rule passed every test that there was, but on narrow links its edges changed sources about 30 times in 15 s, and each change has calls and entries sent again. A source that already sends the edge a copy takes on no more
of the feed, so only then does lateness count. A copy that has been stopped still arrives while its queue drains, which fooled one edge, so twice that queue is added to the wait.

A slow standby that is its edges' only near one is still left only for silence or a second of lag.
