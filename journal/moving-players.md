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
full long before it is. Load decides only two exceptions, each with a wide dead band: the primary, and a node that is far fuller than the rest.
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
