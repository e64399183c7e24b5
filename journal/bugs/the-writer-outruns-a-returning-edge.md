# The writer outran an edge that was catching up

Found by the simulator, as [six rare seeds](rare-seeds-traced.md).

**How it showed.** An edge with a narrow link had all the clients, and the writer kept to its pace. After a cut of 5 s it stopped serving, and never served again while the writer had work.

**Cause.** The writer waits only for nodes that serve clients. With none left it ran freely, and faster than the edge's link.

**The mend.** A node that had clients when it stopped serving goes on reporting its progress, in a list that renews no lease. While no node has clients, the writer may add one entry for every two that the quickest such node applies.
Waiting for it fully would have stopped timers and operators' calls for the whole catch-up.

**Tests.** `a_slow_edge_comes_back_while_the_writer_always_has_work` was expected to fail, and now passes unchanged. The test beside it checks the pace, and that one client elsewhere ends it.

**Not mended.** If other nodes have clients, the edge still stays behind for as long as the log grows faster than its link carries. The only cure would be to slow those clients down, for a node that has none.
A slow player is not waited for either. `a_slow_edge_comes_back_while_other_nodes_players_keep_the_writer_busy` is expected to fail.
