# What a datagram costs a node

## The problem

Datagrams were meant to hold 1.3 times the players of WebSockets on the same cores, and at first held no more. Figures marked
*busy* are from a machine with a load average of 50 to 120, where equal runs differ by a fifth.

With 30,000 players on 8 cores (*busy*), the six session threads had 71% of the samples. Two thirds of that were in `sendto`, and half
of those in the receiving side, which loopback runs on the sender's CPU. No kernel function stood out. A third was in our own code.
Besides its 18 frames a second, each player sent 10 packets, and its timer fired 5 times for nothing. Each of those met a cold socket,
path, stream and list of flights, one after the other.

## Our own part

| Change | Result |
| --- | --- |
| Fetch the memory of 32 clients side by side, for frames, incoming datagrams and timers | Kept, with the next row: 11.2 µs of server CPU a frame became 9.7, in one pair of runs (*busy*) |
| Timers in one array that is read once in a tick, in place of a heap | Kept. A time that moves is one store, and fires nothing |
| Three session threads for each node on 8 cores, to use the idle one | 30% more frames, and a p99 of 132 ms against 100 (*busy*): two threads share a core |

## The kernel's part

One thread sent 120 bytes to each of 15,000 sockets, and changed its method every 1,920 packets, so the columns of a row share
their noise. These are µs of its CPU for each packet, in two runs (*busy*).

| Link | `sendto` | With "don't fragment", which spares the IP ID | And `sendmmsg` | AF_XDP |
| --- | --- | --- | --- | --- |
| Loopback | 5.08, 5.20 | 4.95, 5.00 | 4.86, 5.04 | |
| A veth pair | 7.54, 5.99 | 7.43, 5.77 | 7.35, 5.73 | 4.15, 3.10 |
| The same, with the receiving side steered to other CPUs | 10.8, 11.2 | 10.5, 11.1 | 10.5, 11.0 | 6.15, 6.42 |

The two middle columns gain 2 to 4%, and the first of them would close the path on links with a small MTU. Neither was kept.
Steering was expected to halve the cost and nearly doubled it, probably since waking a virtual CPU is dear.

## AF_XDP

It only sends. Receiving that way needs a program on the device, and a queue for each thread that the card's hash does not know, to save
`recvfrom`'s 4% of a session thread. Without it there is no program, no ARP and nothing to undo after a crash. The price is that the
operator writes two Ethernet addresses into the file. The library is `xdp`, which Quilkin uses, and which needs no C.

It was to stay only if it added a fifth more players. On the same link it [adds two fifths](figures-of-bb8e745.md#players-on-8-cores-by-transport).

## A regression that was the runner's

At the peak on 32 cores, datagrams had a p99 of 58 to 85 ms against 0.1.0's 52 to 56, though they wrote a fifth more frames. The node was
suspected. But each bot now has two sockets, so there were five workers instead of three, and each rounded its share of 16 threads up.
With 15 threads the bots' lag fell from 5 ms to 1, and the p99 to 41. Keeping the bots and the servers on separate cores added nothing to that.

On 8 cores the default transport still holds no more players than 0.1.0's without TLS. What UDP saves in the kernel goes on sealing, and on
reading the acknowledgements that TCP dealt with by itself. An earlier trial's 1.3 times was not reproduced.

## A caller's own result

On separate machines it took 16.9 ms at p50 at the peak. Its six hops took about 8.5 by the times of TCP connects, and a sync 0.9. The
suspects were the rests and the feed's rounds. But halving the rounds changed nothing, and a session thread's rest is 0.3 ms at those
edges' hold. The voters' metrics showed [a gap between syncs](primary-placement.md#finding-a-ration) of 4 to 5 ms on disks that needed
none, which the primary and a standby each waited for. The first mend (76f8211) left gaps of 4 to 7 ms in the next run, set by single stalls.
No call was traced hop by hop.

## A second pass

These are µs for each frame in single runs of 7 s, with 40,000 players on an idle 32-core EPYC of family 25, by `scripts/frame-cost.py`. On loopback they
include the receiver's half.

| | Session threads | Bots |
| --- | --- | --- |
| afed090d | 10.9 | 11.8 |
| `sendmmsg` on a socket that no poll watches, [fewer acknowledgements](acknowledgements.md), and the client's prefetching and rounds | 9.4, 9.5 | 9.1, 9.3 |
| Also "don't fragment", prefetching one step for each client served, and [placed threads](runner-layout.md) | 8.9, 9.2 | 8.8, 9.0 |

An earlier trial had each by itself: `sendmmsg` 0.94 times for sessions; acknowledgements 0.97 for sessions and 0.88 for bots; prefetching 0.92 and rounds 0.95 for bots.
"Don't fragment" took the IP ID's 2% out of the profile. It leaves a link with an MTU under 1,228 to the WebSocket.

Reading the datagrams of 32 clients before serving any (b74847aa) gave 10.73 against 10.77 on a disturbed host, and was removed.

Three quarters of a session thread is now the kernel. The most for one function is a tenth, where the receiver's `epoll` is told. AF_XDP showed no gain:
4.5 and 5.1 µs against afed090d's 4.6, all in overloaded runs on the link that spares the receiver's half.

## The floor

This is a saturated session thread's profile with 28,000 players on 8 cores, over the link that spares the receiver's half. A frame took about 8.5 µs.

| Part | Share | What is left to gain (estimate) |
| --- | --- | --- |
| The kernel | 67% | Little. No function passes 6%, but for a filter of that machine's kernel that takes 11% and does not run on loopback. Finding the route takes 4%, and a connected socket for each client would be as cold |
| Sealing and opening | 4% | 3%, with a cipher of our own that seals several packets at once. Not built |
| Fan-out | 7% | 2% |
| Paths, copying, fetching ahead | 12% | 5% |
| Calls, sweeps and the rest | 10% | 3% |

So by sockets the floor is about an eighth lower. Most samples in `send` were cache misses on frames that nothing had fetched ahead: callers' own results. Those, and the connections that calls and commits touch, are now fetched too.

These switches took turns seven times in one overloaded run of 13,000 players on a busy machine. The first three are about the same build, and show the noise.

| | Median µs for a frame |
| --- | --- |
| As built; fetching 12 ahead, not 32; without placed threads | 12.5; 11.8; 11.6 |
| Without fetching callers ahead | 13.3 |
| Reading the sockets at every turn, which makes own results 2 ms quicker | 13.5 |

## Each transport beside its floor

These are µs of the nodes' CPU for each frame, with TLS, in single runs. The floor is the kernel's share of a profile and an estimate of the work that cannot go. On loopback it includes the receiver's half.

| Transport; players | Session threads | Other threads | The bots | Floor for the nodes (estimate) |
| --- | --- | --- | --- | --- |
| Datagrams; 40,000 | 10.3 | | 10.0 | 9 |
| AF_XDP on veth pairs; 40,000 | 5.9 | | 11.0 | Not profiled |
| WebSockets; 40,000, on a host that took 3.7 cores | 17.2 | | 18.5 | 14 |
| WebSockets; 7,000 | 10.4, 11.1 | | 10.9, 12.0 | 9 |
| WebTransport; 7,000 | 10.2, 10.7 | 5.9, 6.1 | 21.6, 21.9 | 11 |

**TLS is not what makes WebSockets slow.** In a profile with 10,000 players, rustls, its cipher and its allocations had about an eighth of a session thread, mostly as cache misses. The kernel had about two thirds.
Fetching TLS's state ahead turned 11.2 and 11.3 µs into 11.1 and 10.4, and no change in p99 could be seen. So 0.65 times the p99 is out of reach by this way.

The packets that a player sends back are TCP's acknowledgements, one for nearly every frame. They take about a quarter of the bots' time, and a node has no say in them. Frames come about as far apart as the longest
delay of an acknowledgement, so delaying them was not tried. Their sends were [shared between threads](shared-sending.md#websockets) later.

With 7,000 players WebTransport had a p99 of 61 and 62 ms, and WebSockets 37 and 43. QUIC's acknowledgements are as many, and both ends handle them outside the kernel.
