# A node that hung kept dead players online

A model that tested the latest mends of nodes found it. [The mend of the roll call](burst-logs-out-the-edge-below.md) had brought it.

**How it showed.** The `committed` thread of an edge or a standby is held by ptrace, and then a player's process there is killed. The player stayed online, and in a quiet world
would have for good. Before that mend it was offline after 10 s.

**Cause.** The roll call renews the lease of each node whose progress the primary hears. The replica's thread repeats that word four times a second while the node serves, and it serves
until a whole window of the log waits for committed state. So the lease was renewed from another thread, which [had been ruled out](../migrations-in-steps.md) for this very reason.

| Option | Result |
| --- | --- |
| Undo that mend | Not tried. One player's burst would log others out again. |
| Report nothing once committed state is overdue | Only reasoned about. A node whose turns take over a second would no longer hold the writer back. |
| Stop only the repeats of an idle node | Chosen. Committed state says with each renewal when the next is due. A node that is busy applying reports as before, and one that is stuck is not busy after a second. |

**Result.** The player is offline after 12 s, on an edge and on a standby, with 20 calls a second and with none (one run each). The burst still sends nobody away, and a migration of 33 s
logs out none of 30 players: the writer's allowance for migrations never depended on the roll call.

**Cost.** A node tells its replica of its lease once a second. A node that hangs keeps its lease up to about 2 s longer than its own renewals would.
On the primary that outlasts the 10 s after which its watchdog acts, and a new primary gives every session a whole grace period. So there the player was offline after 21 s, against 10 s in bb8e745.

**Test.** `the_writer_hears_of_a_node_only_while_its_committed_state_renews_the_lease` in `crates/cluster/tests/all/links.rs`.
