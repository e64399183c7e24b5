# Holding frames for a network that is nearly full

## The questions for separate machines

There a packet costs far more than on loopback, and the edges' networks pass about as many as the edges send. One machine cannot show how such a network's delay
depends on its load. So the first round holds frames for a different fixed time on each of 20 edges, and asks which hold gives the least p99, and what a node could measure to find it.
Later rounds ask whether the rule that comes of this finds that hold, how it compares with afed090d, and how few cores then hold 50 ms.

## What they answered

All runs are 8 s of the peak's steady phase, with TLS, an MTU of 1,500 and clean audits. Traffic goes through tunnels that use the nodes' own cores.
Equal runs differ by 20 ms, so most trials gave each setting to some edges of one run. Figures are the p99 of the median edge in each group, in ms.

| Trial, on 3 voters of 6 cores and 20 edges of 4 | Settings | Runs |
| --- | --- | --- |
| The hold | its own rule; fixed at 10; 14; 19; 25 ms | 38, 39, 46, 50, 51 and 54, 44, 45, 49, 54 |
| The least hold, later | 2; 5; 8; 12 ms | 57, 53, 50, 54 and 48, 48, 47, 45 |
| Session threads | 1; 2; 3 | 44, 49, 42 |
| A rise in delay is answered | at once; if seen twice; never | 44, 51, 42 and 43, 42, 42 and 47, 39, 41 |

Our guess was that fewer packets would shorten every link, and so pay for a longer hold. They did not: a bare echo took about 4 ms at the median whatever the hold.
Without any answer to delay the worst edges had 59, 87 and 103 ms, against 68, 57 and 62, so the rule stays. Less than half as many messages of feed and calls changed neither p99 nor the primary's
time in the kernel, which was 1.5 to 2.1 cores. The standbys spend 1.3 to 1.6 there under both builds. We take most of that for the tunnel's waking and sleeping.

**Each edge held its frames for 5 or 14 ms by chance.** The rule compared a transaction's time with the edge's clock, and those machines' clocks were up to 26 ms apart.
A node now [times its own calls](frame-holding.md#by-the-calls-own-time).

| The worst class's p99; an own result's p50 | afed090d | e3962299 |
| --- | --- | --- |
| 98 server cores, in turn | 64; 24.8 and 57; 19.3 and 53; 18.2 | 65; 22.3 and 53; 16.0 |
| The same, with the trials above | | 48 to 61; 15.3 to 22.8 |
| 48 cores: voters of 4, and 12 edges of 3 | 103; 30.5 | 1,278; 25.3 and 89; 25.1 and 78; 24.8 |

So there is a gain of a tenth at most, and no size held 50 ms reliably. The new build's module lacked the mark that spares the writer a journal of statics, which costs the writer about 15%.
The hosts decide more than we do. Five links at 1.8 ms and a sync are 10 ms of the best run's 14.7, and each run with an own result over 20 ms had a voter that lost about a core to its host.
The tail is one or two edges whose machine, or whose bots' machine, lost as much.

In the run with 1,278 ms one edge lost 1.3 of its 3 cores. Its network then queued half a second even at the longest hold, 2,000 of its players fell back to WebSockets, which cost more, and
their late calls were scored for all watchers. afed090d's one run did not meet such a host.

## Short queues

One edge with 3,000 players sent through `tc`'s token bucket, limited in bytes or in packets. Both release builds ran side by side on a busy machine, for 10 s.
With a queue of 400 ms, b06eb46d did no worse than afed090d. With one of 30 ms it had 401 against 127 ms at 75 Mbit/s, and 758 against 171 at 60,000 packets a second.

The queue overflowed before the delay passed the hold, so the hold stopped growing. Each loss then began 512 packets' worth of copies for that client, which doubled its bytes.
The copies of a connection's first 128 packets did the same for the first seconds of every run.

| Change | Why |
| --- | --- |
| A rise in loss lengthens the hold: of 2% with a queue, or 8% alone | Clients' own 2 to 5% must not. Lighter congestion begins copies, and so soon passes 8% |
| While the network is full, paths forget their losses and send nothing twice | A lossy client earns its copies back with its next loss |
| A busy node sends a copy alone only to a client that has lost a packet | The others' first copies ride with later frames |
| The hold shrinks ever faster, and steps back at the first sign of a queue | A false step is gone in about 15 s, not 40 |
| A thread with few frames answers a long queue, if the node has many | With 16 threads, 160,000 frames a second went unchecked |

These were measured together only. The same two runs then had 127 against 131, and 75 against 60.

These later pairs had real-time priority, which quieted the machine. The new build also has packed frames, which are much of its gain where bytes are limited.

| The link; its queue | afed090d | e3962299 |
| --- | --- | --- |
| 65 Mbit/s; 400 ms and 30 ms | 274; 387 | 98; 57 |
| 55 Mbit/s; 10 ms | 1,851 | 84 |
| 70,000 packets a second; 400, 30 and 3 ms | 50; 48; 50 | 80; 48; 50 |
| No limit, but 4,000 players who each lose 2% | 33 | 34 |

For the 80 we tried a further small step whenever a known queue grew (cda83df4). It had 95 and 87 against afed090d's 66 and 81, gained nothing in the tests' model, and was removed.
So a long queue that is limited in packets may still be somewhat worse than it was.

That model showed another fault. Each step waits for its own packets to cross the queue, so a network with a third of the room queued over 3 s before the hold was long enough.
Now three rising windows of earlier packets call for the longest hold at once, and the queue reaches 1.1 s. Then 1,200 players ran side by side on a shared machine, once each, behind a queue of 400 ms:

| Packets a second | afed090d | b06eb46d | e36096a2 |
| --- | --- | --- | --- |
| 35,000 | 46 | 276 | 49 |
| 30,000 | 101 | 1,130 | 168 |
| 15,000, where most players fell back to WebSockets | 1,892 | 2,540 | 2,949 |

The 168 comes of the first two seconds. The answer to loss [was changed again](bugs/players-own-loss-slows-everyone.md).

## Past the longest hold: built and removed

Edges with 7,100 players each filled their networks even at the longest hold. Queues grew to seconds, and healthy clients were disconnected 129,000 times.
In the tests' model, that hold of 35 ms leaves 10,400 frames a second.

| Option | In that model, with room for 8,000 |
| --- | --- |
| Steps go on to 100 ms while the queue is long | The queue grew to a minute. Each step waits for its own packets, and the hold shrinks meanwhile. A network with room for 20,000 became worse too |
| While a window shows a rise of 150 ms, frames wait 100 ms, apart from the steps (167a2466) | The queue swung between 0 and about 240 ms |

Then 1,000 real players began at once behind 12 Mbit/s, about a third of what they take unheld. In one run each, p99 was 15 s both with the second option and without it, and seven in ten ended on WebSockets.
We take it that clients give datagrams up before any hold can answer. So it was removed. It may still help a network that fills slowly, which was not tried.

## Lossy links on a quiet machine

A busy machine had shown 56 to 70 ms at 20 ms and 2% loss, and we suspected that a rise of 2% with a queue was lengthening the hold. On an idle one, 1,000 players with TLS had 35.8 ms against afed090d's 36.1, in one run of 15 s each.
Traced frames waited 0.16 ms. Another seed later had 41.0. Nothing was changed.
