# The peak on separate machines

## Problem

The first run of `peak.toml` on separate machines had a clean audit and a p99 of 74 to 79 ms. It used three voters of 8
cores and 52 edges of 2, with 52 machines of bots. The caller's own result, which is never held, already took 25 ms at
p50 and 59 ms at p99. So holding was not the whole story.

The machines are virtual, and their traffic goes through a tunnel that runs on their own cores. An idle round trip took
1.3 to 5 ms, and a sync 1 to 1.5 ms.

## What was tried

Each row is one run of the steady phase at 40,000 players: 30 s in the first, and 12 s in the rest. Times are in ms.

| Edges | Change | Frames/s on each edge | Own p50, p99 | Worst class p99 |
| --- | --- | --- | --- | --- |
| 52 × 2 cores | A tree with a fanout of 6 | 23,000 | 24.7, 58.9 | 74.2 |
| | All edges on the standbys, 4,000 feed messages/s | 24,000 | 24.2, 48.1 | 63.5 |
| | Fanout 32, 12,000 feed messages/s | 24,000 | 20.7, 45.6 | 60.9 |
| | Standbys see commits sooner; calls answer the feed; 8,000/s | 24,400 | 21.4, 45.1 | 61.2 |
| | Twice as many machines for the bots | 22,700 | 19.2, 46.8 | 65.0 |
| | The same, with a larger budget | 28,200 | 20.7, 48.9 | 64.3 |
| | And larger | 33,800 | 23.0, 53.5 | 64.8 |
| 36 × 3 cores | Clients acknowledge every second frame | 30,000 | 11.0, 18.9 | 41.7 |
| | The same, with a larger budget | 40,000 | 11.4, 27.4 | 41.5 |
| | Frames leave in groups every 3 ms instead of 1 | 35,000 | 11.2, 22.1 | 39.4 |

## What it showed

**Hops.** With a fanout of 6 a call made about 11 hops, each 1.5 to 5 ms under load. The simulated network in
[the feed's page](edge-feed.md) had 0.15 ms hops, which made depth look free. Voters now feed 32 edges each.

**The edges were out of CPU, though they did not look it.** The server used 0.55 of an edge's 2 cores. But spending more
packets on shorter holds left p99 where it was, which made no sense until every machine timed a connection to one idle
machine under load. From the edges its 95th percentile was mostly 15 to 25 ms, against 7 ms from the bots, with 10% of the
CPU stolen by the host and 20 to 25% idle. The tunnel took about twice the CPU of the server.

Two changes followed: fewer and larger edges, since each pays for applying every commit, and fewer acknowledgements. They
were made together, on a new set of machines, with a first round of work on server CPU, so the 20 ms that they gained
cannot be divided among them.

## Wrong guesses

- That the bots' machines were the bottleneck. Doubling them halved their own lag and changed nothing else.
- That a few slow machines made the tail. Nearly all edges had it.
- That relieving the standbys would show. Halving their incoming messages made no difference while the edges were the limit.
- Larger groups of frames gained 2 ms at p99 and lost 12 at p99.9, in one run. That was not kept.

## On faster machines, with links that stall

A later round had newer machines, with a round trip of 1.1 ms: three voters of 6 cores and 55 edges of 2. It also had
[edges shared between the standbys](edge-feed.md#sharing-the-edges-and-leaving-a-stalled-source). Each row is one run of
`peak.toml` at `a81682a`, and gives its worst phase. The machines differ from row to row.

| Edges for each machine of bots | Frames/s on each edge | Bots' lag to send, p99 | Median machine's p99 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 4 | 42,000 | 12.7 | 36 | 41.0 | 893 |
| 4, with a UDP probe running beside | 42,000 | 15.6 | 45 | 55.3 | 750 |
| 11, on 72 machines, with the probe | 42,000 | 17.3 | 51 | 52.5 | 198 |
| 1 | 36,000 | 0.4 | 22 | 41.5, 33.5 | 799, 909 |
| 2 | 36,000 | 0.7 | 26 | 30.1 | 467 |

**The hosts throttle.** A bot thread that was 20% busy sent its calls 12 ms late. A loop of 1 ms sleeps on that machine lost
6 to 19 ms at exactly every 100 ms, without waiting in its own run queue. That is a CPU quota outside the VM, and it began at
about 60% of the VM's cores. The tunnel costs more for each further peer, so giving the bots more machines, each with more
edges, made it worse.

**Links stall.** Between some pairs of machines nothing passes for up to 250, 500 or 1,000 ms, and then everything arrives.
A UDP echo of 50 packets a second, in its own process, shows the same: over 150 ms on 75 of 762 pairs in 100 s beside the game, and on a
few of an idle network. No packet is lost. With one edge for each machine of bots, 21 of 55 pairs stayed at a p99 of 23 ms or
less in all four phases, and the worst reached 893. A stall of over 1.5 s makes a link's clients reconnect, 190 to 370 at once.

We left out the machines that stalled most in probes and trial runs, about three in ten. That helped less than we hoped: the same few
recur, but new ones join them as a link gets busier. A server cannot route around the one link to a client, so p99.9 is missed
here. One set of 40 machines had no stalls, and there no delivery took over 52 ms.

Three last runs took whatever machines came, at an MTU of 1,500 and with 36 larger edges, so with 21,000 frames a second on each
link. Their p99 was 59 ms without a fault, and 107 and 109 with one. An earlier round had 41, and 44.5 with the primary lost, on
slower machines whose p99.9 was under 70. The p99.9 of about 500 points to stalls again, but no probe ran beside these.

Without stalls, the goal of 20 ms is 2 ms away: a caller's own result takes 7.7 ms at p50, over six hops and a replicated sync.

## Five times the peak

The first run of `capacity.toml`, shortened to 30 s, was on 634 machines. The standbys fed 24 edges that held no clients, and those
fed 152 that did. It carried 295,000 commits and 23.5 million deliveries a second with a clean audit, but p99 was 152 ms
and 0.8% of calls were refused. The writer refuses only when calls have waited 100 ms in its own queue, and alone it
manages 330,000 to 450,000 calls a second, so the writer is what ends here, not the packets: no edge's server used more
than one core.

A second run, at 150,000 players with the primary lost, never started. One of 454 workers did not greet the coordinator in
time, was turned away, and did not try again. The budget for machines did not allow a third.

With [a faster writer](writer-speed.md) and the newer machines, the writer stopped being the limit: the primary's whole process
takes 1.4 cores. What was left was to lay the edges out around the stalls. Every run is listed, and all audits were clean.

| Commit | Seconds | Edges with clients | Edges for each machine of bots | Frames/s on each edge | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A build between `dee9343` and `a81682a` | 20 | 51 | | 70,000 | 51 | 213 | |
| `a81682a` | 15 | 70 of 2 cores | 1 | 40,000 | 53 | 224 | 643 |
| `14c9349` | 20 | 112 of 3 or 4 cores | 1 | 64,000 | 22.5 | 154 | 872 |
| | 20 | The same | 4 | 56,000 | 25.7 | 48.1 | 272 |
| | 60 | The same | 4 | 56,000 | 26.0 | 61.7 | 422 |
| | 60 | 200 of 3 or 4 cores | 4 | 36,000 | 22.3 | 48.6 | 500 |
| With the primary lost | 60 | The same | 4 | 36,000 | 23.4 | 115 | 844 |

Stalls grow with a link's packet rate, so the same frames over four links took the p99 from 154 ms to 48. That needs spare cores
for the tunnel, which is why it had hurt on machines of two. Doubling the edges again gained less than we guessed: the p99.9 did
not move. No machines were left out of these runs.

In the last run commits resumed in 191 ms. Then 12,735 calls were refused as overload, where none is without a fault: a fifth of
a second is 57,000 calls, and they all come at once. We did not separate how much of its p99 is that backlog and how much is
stalls, of which it had more than its neighbour: 874 clients gave up a silent link, against 61.

A thousand machines were not to be had. Requests for 986, 500 and 232 failed within half an hour; later the cluster grew to 418,
and the budget ended there. The peak was played on 400 of them with the primary lost. `market`, `social` and `own` had a p99 of 28,
28 and 14 ms, but `nearby` and `view` had 71 and 76. Those two alone contain the monsters' timers, which are due by the primary's
clock, and the nodes' logs put the new primary's clock 70 to 170 ms behind the others'. That is the likely cause; it was not rerun.

## With datagrams and default files

These rounds had three voters of 6 cores, 27 edges of 4 and 27 machines of bots, with TLS and an MTU of 1,500. Each round had other machines,
so only figures within a row compare. A run is 20 s of the steady phase, and every audit was clean but for one surge.

| Commit | Plain p99 | 20 ms and 1% loss | Surge | What it showed |
| --- | --- | --- | --- | --- |
| b8a9e49 | 42.8; 32.1 with frames capped | 709; 61.7 capped | 48,000 commits/s, 57% of calm calls refused | The budget followed only CPU cost, and sent 117,000 packets a second into a tunnel that queues near that rate |
| 9a622b0 | 34.0 | 58.4 | 2,000 commits/s for good, and 3.3 million calls without an outcome | The budget now follows queueing. The writer read repeated calls for ever: [the limit on calls](call-limit.md) |
| 6ffc06b | | | 64,000 commits/s, 33% | A refusal cost the writer as much as a call |
| fac48bb, with voters of 8 cores and an MTU of 60,000 | 30.6 before the surge | | 81,000 commits/s, 7% | At 200,000 players it made 105,000 commits a second and refused 68%. 0.1.0 made 297,000 on the same machines: [the queued writer](queued-writer.md) |
| a4a4328 and c8ef3d7 | 35.6 to 46.3 | 56.3 to 58.6 | 138,000 to 181,000 commits/s, up to 3.3% | [The figures](figures-of-bb8e745.md#on-separate-machines) |

The overrun of the network, the collapse and the slow queued writer had all passed the tests and the runs on one machine. Each needed
40,000 players or more, or a real network. 0.1.0 with default files collapsed in both rounds in which it ran, dropping 18,913 and 27,108 clients.

**Wrong guesses.** We took the 10 to 16 ms of a caller's own result for gaps that voters kept between syncs by mistake. Those gaps were real,
but without them it is still 15 ms at p50. Halving `feed_messages_per_second` changed nothing either. No call has been traced hop by hop.

**Not explained.** A paused standby cost 4 ms in one round and 9 to 10 in the last. At 200,000 players, 292d10c still refuses 5 to 18% of calls,
with a writer that is under 90% busy. The writer waits for three quarters of the edges, and this tree was three deep on machines whose hosts
stole up to 0.7 of a core, so that wait is the first suspect. It was not measured, and 0.1.0 was not run on those machines.

On lossy links, 9269ba4 had given 38.7, 39.9 and 39.9 ms at 20 ms and 2%, and 179, 175 and 172 at 150 ms and 5%, on three idle machines.
1f8a331 gave 63.5, 46.1 and 107, and 268, 200 and 404, on one that was overloaded.

## Separate machines, midway through 0.2.0

Three voters of 6 cores and 20 edges of 4 served 20 machines of bots, with TLS and an MTU of 1,500, in runs of 8 to 12 s. The machines were shared, and their traffic went through tunnels on their own cores.
**Here latency is not shown to be better.** In the worst runs, one edge's host took over a core from it.

| | afed090d | 0.2.0, near e3962299 |
| --- | --- | --- |
| The peak's steady phase: p99 | 64, 57, 53 | 65, 53 |
| A caller's own result there: p50 | 25, 19, 18 | 22, 16 |
| That phase with voters of 4 cores and 12 edges of 3: p99 | 103 | 78, 89, 1,278 |
| `action.toml` with 20,000 players, voters of 8 cores and 19 edges: calls refused | 31% | 0, 0.3%, 0 |
| Its p99 | | 199, 569, 2,802 |

At the peak, 1,000 player-hours took 0.72 core-hours in the nodes' processes, on 2.45 rented ones. They took 14.5 GB on the wire, counting both ways and all headers.
