# A surge on a narrow network to the clients drops players

**Partly mended** by [spacing](../spacing-frames.md), so its script now has 26 Mbit/s in place of 40. Script: `surge-on-a-narrow-network-drops-players`. The model that built the limit on calls admitted that no such surge had been played. A
model that mended narrow links played one.

1,000 Emberfall players shared 40 Mbit/s from the nodes, with a round trip of 20 ms and a queue of 200 ms, and made eight times their usual calls for
6 s. The machine was very busy. Every audit was clean, and play was as before within seconds.

| | Healthy clients that gave up, by seed | p99 to an outcome in the surge |
| --- | --- | --- |
| Datagrams | 179; 180; 0 | 6.0; 5.6; 0.8 s |
| WebSockets only | 0, in one run | 0.5 s |
| Datagrams, with the change below | 95; 35; 0 | 4.5; 3.0; 1.0 s |

No client was closed for lagging: each gave up after hearing nothing. In the runs with none the writer was the narrower, and refused calls.

**Cause.** Nothing holds the writer back for that network. Datagrams seem to make it worse: a player's wire had 8,400 bytes a second against 6,200. By
reading, they are left to TCP only behind 300 ms of queue, which this link cannot have, so those that go on starve the WebSockets of the rest.

**Tried.** A node gave a client's datagrams up once four packets, and one in eight, had been lost while a queue stood, and took them up again only
without a queue. About 125 players stayed on datagrams in place of 300, but clients were still dropped, and the wire still had over 8,000 bytes a second.
It was not kept, since it would also move players on a poor link of their own to TCP.

**Not tried.** A node could report less progress to the writer while most of its clients' sockets are behind. It must then tell a shared network from
many slow readers, who would otherwise slow the world for everybody.
