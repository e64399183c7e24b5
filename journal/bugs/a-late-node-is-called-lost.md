# A node that was only late was called lost

**How it showed.** At the plain peak on separate machines, two runs dropped 2,427 and 884 healthy clients as "the node did not answer in time", in seconds whose slowest changes took about 1 s or less. Moves had filled some edges to over 3,000 players.
In the second run, the host withheld 2.8 of one edge's 4 cores at that moment. Its round trip to the primary was 57 to 115 ms, and its frames were 225 to 585 ms late.

**Cause.** A client that hears nothing for 300 or 600 ms asks another node, and the voters then probe the suspect. It is lost if it answers none of them for 120 ms and two usual round trips.
A starved node is late for its clients and for the voters at the same moments, so it met both conditions with no silence of 1.5 s. The runs did not record the count of verdicts, so **that this caused their drops is our reading**.

**The same explains an older report.** One run with 5% loss on a busy machine had [dropped 603 of 1,500 clients](../returning-players.md#moves-and-drops-at-5-loss) in a stall that was never traced. That is about one node's share.
`scripts/links/play.py --players 1500 --pause 2` stops one voter for half a second at a time. In one run each of 0.4.0, that disconnected 1,289 healthy clients with 5% loss, and 422 without it. So it needs no loss. A healthy node that stands still for that long is left on purpose.

**The mend.** A node adds to the round trip that it tells the voters: twenty times its machine's slowness, the queue on its link and the wait of its frames, less 40 ms and up to 400. It tells a rise at once. No message changed, so voters of 0.4.0 wait longer too.

One of two edges with 3,000 players was stopped for 30 ms of every 50, and for 550 ms each fiftieth time. Without this mend, 721 clients were dropped in one run, and 1,406 in one of 0.4.0. With it, none was in two runs.
The next run on separate machines dropped nobody either. It had other machines, and also a limit on what moves may give an edge, so it does not show this mend alone.

| Also considered | Why not |
| --- | --- |
| A late node sends signs of life all the time | It covers a queue, but not a stall of the thread that sends them |
| A longer silence for every node | A node that fails in good health would be left later |

**Cost.** A node that freezes within a second of being late is left up to 0.8 s later.

**Test.** `a_node_that_has_been_late_is_lost_only_after_a_longer_stall`.
