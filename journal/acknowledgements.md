# How often a client acknowledges

## The problem

At the peak a player sent 7.7 packets a second: 1.5 calls, 1.9 copies and 4.3 acknowledgements. Each costs both ends about as much as a frame.

## Options

| Option | Verdict |
| --- | --- |
| Send a call once on a clean link | An earlier trial raised p99.9 from 47 ms to 62 at 2% loss |
| Acknowledge every 500 ms | By calculation still 4.6 packets |
| Every second, and nothing else | Not built. A lost last frame would wait for a heartbeat, and blocked UDP or a new address be noticed after 1.4 s |
| Every second, with the three exceptions below | Kept: 3.5 to 3.7 packets at the peak |

- A client acknowledges when no piece has come for 150 ms. So the node can still ask after its newest piece at 200 ms.
- A node asks every 200 ms while a link has lost or queued packets of late.
- A client that has heard nothing for 600 ms says so by its WebSocket. So blocked UDP is still noticed in 0.6 s.

The last uses the empty piece, so a client now keeps its WebSocket awake by repeating a call there.

## Lossy links

In the simulated link of `crates/transport/tests/links.rs`, for 4,000 s each. Waits are one way, in ms, before and after.

| Delay, loss | Frames' p99; p99.9 | Calls' p99; p99.9 |
| --- | --- | --- |
| 10 ms, 0.05% | 10; 24 and 10; 25 | 10; 10 both |
| 10 ms, 0.5% | 10; 30 both | 10; 11 both |
| 10 ms, 2% | 22; 30 both | 11; 11 both |
| 10 ms, 2% in fades | 25; 30 both | 22; 42 both |
| 75 ms, 5% | 87; 107 both | 76; 87 both |

The single latest frame at 2% took 134 ms, against 95. Runs of the real programs at 2% loss were on a machine too busy to tell: 46 and 96 ms before, 51 to 78 after.

## What it costs

A node keeps up to a second of each client's frames. Congestion control gets two round trips a second from a clean link, not five, and they are older.
With a round trip over 12 ms a call's third packet always leaves, which adds 1.5 a second.
