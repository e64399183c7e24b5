# World time from three clocks

**Problem.** World time followed the primary's wall clock and never went back. A primary that was a year ahead for 2 s
left the world a year ahead for good, and fired every timer. After a failover, timers were late by as much as the new
primary's clock was behind.

| Option | Result |
| --- | --- |
| Refuse a large jump | Only reasoned about. Real downtime is a large jump too. |
| Carry the time in heartbeats | The first plan. Standbys send each other none, and a late heartbeat looks like a clock that is behind. |
| Take the middle of each round trip | Only reasoned about. An uneven round trip puts world time ahead of every clock. |
| Ask for each clock, and keep the range that it must lie in | Chosen. A voter takes its own clock wherever the range allows, so a test with voters 30 ms apart finds no lateness. |

We expected to need a tolerance for when two clocks agree, and did not. World time is at least what two clocks have
reached, and slows while it is beyond what two have. With three clocks both bounds are the middle one. With two they are
the two clocks, and between them world time goes by elapsed time.

With a clock shifted by a year for 2 s in a real cluster, world time stayed right and none of 1,000 timers fired. The
simulator fails at once if a primary trusts its own clock (seed 8 then).

At first elapsed time counted in full, which let one machine's monotonic clock move the world. A jump of it looks the same as
a pause, so a long step now counts for 1 s, and the rest passes once two clocks show it.

## Tokens

Each node judged tokens by its own wall clock, so one that was far behind accepted expired tokens.

| Option | Result |
| --- | --- |
| Go by world time | Only reasoned about. 0.1.0 may have left it a year ahead, which would lock everybody out. |
| Carry the time in the edges' feed | Only reasoned about. It would wait in line with the entries. |
| Edges read the voters' clocks too, and every node keeps a time within the same bounds | Chosen. It goes back when the clocks do. Between two clocks that differ it stays where it was. |
