# A link that grew longer passed for full

The model that gave [an edge's calls a window](../full-uplink.md) admitted it. A model that mended narrow links reproduced it in simulated time, and found
the same mistake in the writer's window, where it was worse.

- **On the way up.** An edge that sent 400 kB/s on a wide link, whose round trip rose to 250 ms, called it full for 10 s. A rise to 120 ms did no harm.
- **At the writer.** With 3,000 players at their usual rate and room for all, the feed's round trip rose by 100 ms. For 10 s about 80% of all calls were
  refused, and at eight times that rate 97%. The rig had hidden it by telling the writer the new round trip at once, which gave only a second or two of refusals.

**Cause.** Both windows hold what has arrived within a few round trips, and a round trip is the shortest of the last 10 s. Once the true one is longer than
that span, the window shrinks to its least size, and the delay looks like a queue. The writer also measures the way itself, but only while it is nearly empty.

| Option | Verdict |
| --- | --- |
| Use the latest round trip | Only reasoned about. It includes the window's own queue, which would then grow without end |
| Let the link drain, and measure it | Only reasoned about. Edges that share a link would take each other's queues for length |
| Take a new delay for length, and go back if it grows by half | Chosen. The wider window makes a queue grow, and leaves a length as it is |

The way up tries that at the first late receipt after 3 s without a queue. The writer tries it when one step comes late, though it is no larger than
usual, which covers [only some](slower-disks-get-most-calls-refused.md) disks that suddenly sync slowly. In both tests nothing is now full or refused.

**What went wrong on the way.**

- At first the second copy of calls also went by the supposed length. On a real link of 4 Mbit/s, surges then had 12 to 19% fewer commits in two pairs of runs.
  The copy now goes by the measured round trip, and in three more pairs there were no fewer.
- The writer first asked for a jump of 40 ms. A rise of 25 ms each way slipped under that, and still had 95% refused in a surge.
- **The writer's first version could raise its delay at every standstill.** The surge tests passed. But real runs on a starved machine had a p99 of 3 to 9 s,
  against 2.6 s at most without it, and two dropped 3 and 13 clients. In the rig, a narrow feed that also stuttered ended with 81,056 calls without an outcome. Now
  no trial begins within 2 s of another or of a queue. In 24 narrow surges with stutters or standstills, p99 is then within 22 ms of what it is
  without trials. Four real runs dropped nobody, and had a p99 of 1.7 to 3.7 s against 2.0 to 2.6. The bots lagged by up to 3 s, so those say little.

**Staying limited after a surge** was admitted too: 804 calls refused in the last 30 s on 4 Mbit/s, with 0.1% loss and a voter that pauses. Before this change such
a run refused none for 20 s after the surge and its 4 s of draining, and then 2,620 in its last 6 s, on a very busy machine. So the limits do end. That later spell was
not traced. Two runs with the first version of the change on the way up refused none in those 30 s. No client was dropped in the three, and the audits were clean.

**Cost.** A true queue that begins suddenly is noticed a round trip or two later, once. Of the simulator's first 50 surges without faults, 20 have a
p99 over 500 ms, and 13 without the writer's trial. So few runs do not show whether that is chance.

**Open.** A feed that grows longer while it is full gets no trial. In the rig commits fall from 6,760 a second to 304, until the round trip is measured anew.
`a_full_feed_that_grows_longer_stays_in_use` is expected to fail. No real link was made longer in mid-run.

**Tests.** `a_wide_way_up_that_grows_longer_is_not_full` and `a_way_that_grows_longer_gets_nobody_refused_while_there_is_room` fail without the fix.
`a_narrow_feed_that_stutters_does_not_pass_for_an_ever_longer_one` fails with the writer's first version.

**Still open: a link that grows longer twice.** A model that tested the clients took an edge's wide link to 50 ms each way, and 4 s later to 100. About 65% of 2,000 calls a second were refused for 6 to 7 s, in
3 of 3 runs, and with a ramp too. One jump to 100 ms refused none. That was before [the window could close further](slower-disks-get-most-calls-refused.md). Which window refuses was not traced, and no test has two jumps.
