# Moving players between nodes

A drain used to close its clients, which reconnected and resumed. Each saw a disconnect, and paid for a handshake and perhaps for a refusal while it heard nothing.

## The cut

| Option | Trouble |
| --- | --- |
| Read both connections, and pass over what comes twice | Outcomes, query changes, parts and frames that depend on earlier frames all belong to one connection. Three SDKs would each need two of every such state |
| The old node ends its frames at the new login's place in the log | It depends on the old node, which may be the slow one |
| Send the Hello, and fall back if it fails | A login takes the stream, so there is nothing to fall back to |
| Ask in the URL | That would put the token into proxies' logs |
| Ask first, then drop the old connection and resume | Chosen |

The handshakes and all likely refusals come while the client still plays. What follows is an ordinary resume, whose promises were already tested.
It pauses the updates for one login. If the next node dies just then, the game sees the disconnect that it would have seen a moment later.

A `Move` only hints at addresses, so a node cannot make a client carry its token elsewhere. It asks for one attempt, and the node repeats it. So the SDKs
have no timers or back-off for moves, and behind a balancer a refusal simply draws another node.

A moving device could have come back over a newer one that had just sent it away, since it might drop its old connection with that news unread. A login now says
that it is a move, and the writer answers it with the reason for which the session ended.

## Who goes where

Each node reports to the primary once a second, and gets its share. Shares go by session threads, since measured load wavers and a busy thread looks
full long before it is. Load decides only the exceptions, each with a wide dead band: the primary, a node that is far fuller than the rest, and [one that is late](late-nodes.md).
A model of the cluster showed the primary taking players back a few at a time for ever, until it got two thresholds, 70% and 60%.
At the peak on three voters, with session threads 99% busy, nobody was moved.

## How fast

The first drain asked all of a node's clients within 6 s. At the peak a rolling restart then stalled 53 to 100% of 40,000 players, and thousands got snapshots.
One drain, which had two nodes to go to, stalled nobody. The later ones sent about 2,300 a second to the one node that had just come back empty.

Each commit is replayed once for every client that is between nodes. Past some number of them the replays fall behind, which keeps more clients waiting, and so on.
So a node now accepts only 32 at a time, and more only while its thread has no backlog, which long round trips need. The others play on where they are.
A drain asks 700 a second, and a restart takes the time for that. Only a stop hurries, since a service manager will not wait.

## What it gives

The aim was that a rolling restart at the peak stalls under 0.1% of players. **It is missed.** These are `peak.toml` on three voters and an edge, with the bots on the same 32 cores.

| Run | CPU time that the host withheld | Stalled | Healthy clients disconnected | Slowest delivery |
| --- | --- | --- | --- | --- |
| a6238d5b | 161 s | 37% | none, in 51,000 moves and 93 s | 460 ms |
| The same, overloaded before the restart began | 618 s | 100% | 10,400 | never |

Both audits were clean. No run without a restart was made on that host, so its part in the stalls is not known. With 4,000 players, a move paused a client for 10 ms at the median, and 53 ms at p99.

A model that tested moves [paced the repeated attempts](bugs/a-drain-feeds-its-own-overload.md), and made one run of each kind, with a probe that sampled every thread.

| Run | CPU time that the host withheld | Stalled, by phase | Healthy clients disconnected |
| --- | --- | --- | --- |
| No restart, phases of 12 s | 74 s in 83 s | 5.7, 5.5, 8.0 and 0.1% | none |
| A restart of 96 s | 151 s in 135 s | 100, 12, 10 and 0.00% | none, in 49,900 moves |

- That host misses the aim even without a restart.
- The primary's hand-over fell in the last phase, which stalled nobody.
- Most players stalled in one second, in which three nodes' committed threads each ran a third of the time and waited for the rest, as if on one CPU. The host was then taking three cores.
- Several smaller stalls came when a thread of bots stood still for 100 to 170 ms. Its calls are then late for all who watch them.
- A run with 450 moves a second and two loading threads outlasted its time limit, and gave no figures.

The measurement also needs bots on machines of their own, since each move costs them a new connection.

## Where the time goes

A model that tested moves then restarted three voters and an edge under 12,000 players, with 7 cores for the nodes and 5 for the bots. Other work took from 0.5 to 8 of those cores, and decided most runs:
with 2.1 taken, a control without a restart stalled 99.6% of its players. So none of this shows that the aim is met.

**The move itself is not what stalls.** In the three quiet runs, the slowest call that spanned a move took 29 to 37 ms in a typical quarter second, and the slowest of the others 41 to 44.
Handshakes took at most 2% of the CPU time, without TLS. The hand-over stalled nobody. A player moved 1.36 times, where even shares on four nodes need 1.25 and the refilling of the last node adds the rest.

**A session thread that gets a third of a core is.** Its input and its callers' results then take nearly all its time, and other frames wait for 300 ms or more. Three things led there.

| Cause | Change |
| --- | --- |
| A restarted voter loaded on two raised threads, a raised compiler and a helper for each core. Linux balances by weight, so one raised thread can put three session threads on one core | After a restart of its own, a node raises nothing until it is ready, and its helpers give way. That [ends after 10 s](bugs/a-gentle-start-outlasts-its-limit.md) at most |
| Threads that wait for a core look half empty, so the primary took none of a drain: 3,010 players, beside 4,400 on each standby | In a drain it takes its part unless the others stay under 40% |
| A thread whose frames had waited 700 ms went on accepting moves | From 100 ms it takes only urgent ones |

The three were timed only together, in one build with a switch. These are the runs in which other work took under one core.

| Run | Slowest delivery during the restart | Longest hold while a node loaded | Stalled |
| --- | --- | --- | --- |
| Without them | 274 ms | 84 ms | 0.67% |
| Without them | 420 ms | 141 ms | 24% |
| With them | 192 ms, from the 4th second on | 75 ms | 100%, in a stall of the bots that began before the restart |

Two more runs with them, in which other work took 2.1 and 3.4 cores, stalled 96 and 100%.

## Trying to break it

Rust, Node, C# and Chromium clients made about 40,000 calls, while they changed queries and watched events. Meanwhile came 50 drains, SIGTERM to each node, rolling restarts, cold starts, added edges, and
16 targets that were killed or frozen as the first mover arrived. Half of that went through a round-robin balancer, and the other half used datagrams or WebTransport where the client has them.
No call, transaction or event was lost or repeated, TypeScript's predictions never slipped, and no hook ran again. In 240 races of a drain with a second device, the newer device always stayed.
Reading found [one fault with host names](bugs/a-move-to-a-named-node-fails-at-first.md).
