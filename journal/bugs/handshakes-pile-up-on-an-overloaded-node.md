# An overloaded node did not let its players back

**How it showed.** A model that tested under stress put 14,000 players with TLS on three nodes that shared 2 CPUs, which is about three times too many. 150 s after the last call, 3,537 clients were still not back.
Each node had 19,745 open files for 4,700 players.

**Causes.**

1. A client gave its node up after 1.5 s of silence, though it had just seen that node be slow and come back. Its return only added to the load.
2. A crowd's handshakes [have a low priority](../returning-players.md#who-gets-the-cores), and there got next to no time. The node accepted connections all the same, and kept them long after their clients had left. With no files to spare, it then refused those that had the usual priority too.

**The mends.** In all three SDKs, the second false alarm within a minute doubles the time for which a node may be silent, and the third doubles it again, to 6 s. A lost node is still left on the voters' word.
A node closes a connection that has waited 1.5 s for the crowd's threads, and adds none to their line while the first has waited so long.

These runs had that load for 20 s, and a standby was killed after 2 s. The second and third rows also have [the longer holds](a-full-network-stays-full.md), so the SDKs' part is not shown alone here.

| | Healthy clients' disconnections for silence | Seconds until the last hit player was live | Most open files of a node |
| --- | --- | --- | --- |
| Before (f65294ce) | 55,531 | 87, and the audit failed for lateness | 19,744 |
| With the SDKs' patience | 9,790, 11,011 | 28, 41 | 13,997, 19,432 |
| And the bounded line | 9,774, 10,656 | 32, 27 | 8,980, 9,540 |

With four faults in 60 s, one run each, the bounded line kept the files under 11,400 where they had reached the limit. But it had 18,375 such disconnections against 12,995. Its faults hit fuller nodes, and we did not tell that from its own effect.

The patience alone, behind a link that was suddenly given twice what it passes, gave 1,807 and 1,843 disconnections of 4,000 players, against 1,789, 3,065 and 2,816. **That is no clear gain**, since the first long silence comes before any false alarm.

**What did not collapse.** These had 6,000 players on three edges, and a bad spell of 12 s. They are single runs, and all were back to their usual latency within 4 s of its end.

| The spell | Disconnections before | With the patience and the holds |
| --- | --- | --- |
| All edges on one CPU beside 15 busy loops | 4,959 | 3,934 |
| Beside 60 | 5,999 | 5,063 |
| Each edge stopped for up to 400 ms at a time, and ran for 100 | 413 | 298 |
| The bots on one CPU beside 8 loops | 0 | 0 |

Nor did 12,000 bots on WebTransport that had two CPUs. They were 3 to 4 s late, and nobody was disconnected.

**Cost.** For a minute after two false alarms, a client whose own path fails waits 3 or 6 s instead of 1.5. After three, it asks about a lost node only after 2.4 s or more.

**Left open.** A node that is this short of time still loses most of its players once, and they stay out until it has time again.

**Tests.** `connections_do_not_pile_up_for_threads_that_get_no_time`, and `a_node_that_has_been_slow_is_given_up_later_until_a_minute_has_passed` with its likes in TypeScript and C#.
`it_stays_with_a_node_that_is_heard_again_and_asks_ever_later` had required that no fourth question comes, since the node was given up first. It now requires the fourth to the sixth.
