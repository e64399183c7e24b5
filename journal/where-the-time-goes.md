# Where the peak's time goes

## The question for separate machines

On one machine the peak holds 50 ms, and on separate machines it does not. One machine cannot show why, because its nodes share one clock, one host and a network without limits.
So we ask of the smallest cluster that has the peak's 96 server cores: how long does each step of a change take, beside the least that it could take, and why are the last players last?
We ask it before changing anything for slow machines, and again afterwards, in turn with 0.4.0.

## The method

Three voters of 8 cores, 18 edges of 4 and 36 machines of bots with 4 cores each played all 100 s of `peak.toml`, with TLS and an MTU of 60,000. The nodes had their default files, but for the limit on connections from one address.
Each machine's players began on two edges, and knew all 18. The machines were virtual and shared, and were taken as they came. Their traffic goes through tunnels that use their own cores.
The steps of a change are from the nodes' own traces of one call in a thousand. The use of the cores is from `/proc/stat` and each thread's `schedstat`, read once a second on every machine.

**The limit.** The quickest round trip between two machines is 2 ms. A change crosses the network six times: to its edge, to the primary, to a standby and back, to an edge, and to the watcher. A standby that has synced an entry can pass it on at once, which saves one of them.
Five crossings and one sync of about 1 ms give a caller's own result 6 ms. The edges passed 1.7 to 1.8 million frames a second in all, so each of 40,000 players can get one every 22 ms. That gives other players 17 ms typically, and 28 at worst.

## Before the work on slow machines

This is one run of commit ff381bf9. Its audit was clean, no healthy client was dropped, and the clocks' error was at most 6 ms.

| ms | The limit | Steady | Market storm | Slow readers | Reconnects |
| --- | --- | --- | --- | --- | --- |
| Own result: typical; p99 | 6 | 14; 72 | 16; 89 | 20; 260 | 16; 92 |
| Changes nearby: typical; p99 | 17; 28 | 23; 78 | 24; 95 | 29; 241 | 24; 95 |
| The p99 of the slowest class of change, which is the score | 28 | 80 | 95 | 260 | 98 |
| The score by machine of bots: the middle one; at 90%; the last | 28 | 71; 92; 229 | 91; 105; 172 | 251; 268; 406 | 73; 144; 201 |
| Cores of 8 that the host withheld from the primary; from the standbys | 0 | 0.9; 0.9, 3.6 | 2.3; 0.2, 1.9 | 2.9; 0.2, 1.3 | 1.9; 0.3, 2.3 |
| Calls refused | 0 | 0 | 0 | 5,300 | 0 |

| Over the whole run | The limit | The middle edge | At 90% | The last |
| --- | --- | --- | --- | --- |
| Mean ms to leave the edge | 0 | 0.8 | 1.0 | 1.2 |
| At the writer | 0 | 2.8 | 3.6 | 4.6 |
| Becoming durable | 1 | 3.4 | 3.7 | 4.0 |
| On links between nodes | 3 | 7.3 | 8.9 | 9.6 |
| Applying and routing | 0 | 1.4 | 2.1 | 2.4 |
| Waiting for a watcher's frame | 11 | 13.3 | 17.6 | 19.7 |
| Cores of 4 that computed | | 0.6 | 0.7 | 0.7 |
| That were in the kernel, as for sending | | 1.1 | 1.3 | 1.4 |
| That waited for a disk | | 0 | 0 | 0 |
| That were idle | | 1.8 | 2.1 | 2.2 |
| That the host withheld | 0 | 0.4 | 0.7 | 0.9 |
| Share of the time that a session thread ran; waited for a CPU | | 25%; 13% | 28%; 18% | 31%; 19% |

The primary computed on 0.5 cores and was in the kernel on 1.7, and its writer's thread ran for 24% of the time. The hosts withheld 0.4 cores from the middle machine of bots, 1.3 at 90%, and 2.1 from the last.

**Why the last were last.** A typical change takes 1.4 to 1.7 times the limit, and the p99 three to nine times it. No machine was busy, so it is the tail, and it comes of machines whose hosts withheld time.

- The primary lost up to 2.9 cores and kept the lead, though one standby lost only 0.2. In the worst phase the slowest hundredth of the traced calls waited 160 ms for the writer, where the mean was 6. All machines of bots then had about the same score.
- The other standby lost 1.3 to 3.6 cores, and fed half of the edges throughout. The slowest hundredth of the calls spent 21 to 91 ms on links, and even the best edge's mean was 6 ms.
- One stall got 5,300 calls refused, though the writer had room for four times the load.
- Slowness wanders. In each phase another edge was the worst, with 0.9 to 1.8 cores withheld. A starved machine still shows idle cores, so its threads are woken late, and are not short of work.
- The two slowest machines of bots lost 1.4 to 2.4 cores themselves. No server can mend that, and each of them has 2.8% of the players, which is enough to decide a p99.

So the work is to move the slow machines' share elsewhere: the lead, the feed and the players. A stall must also cost only delay.
