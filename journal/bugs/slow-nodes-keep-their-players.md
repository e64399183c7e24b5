# Slow nodes kept their players

**How it showed.** The known issues had three entries. One weak machine took everyone's p99 past 100 ms, a starved node's players waited 3 s for their first move, and a third late node kept all of its own.
On separate machines, an edge whose packets were delayed by 150 ms also kept its players, and an emptied edge was filled again while it was still slow.

**Cause.** A node was judged only by how long its frames waited. That misses a slow link, and says nothing of a node without players. Relief took a quarter of the players a second, from one node at a time, and from two in all.
After 10 s, a slow link also made its node a region of its own.

**The mend.** [Nodes are judged by their timers and their links](../players-on-slow-nodes.md), and relief is bounded by the others' room. A node remembers its shortest round trips for ten minutes.

**Tests.** `a_starved_nodes_players_leave_before_they_have_waited_two_seconds`, `three_late_nodes_are_relieved_if_the_others_have_room`, and those in `slow_node_tests.rs`.
