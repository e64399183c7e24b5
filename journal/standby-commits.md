# A standby sees commits for itself

## The problem

Edges are fed by standbys. On separate machines under peak load a hop took 1.5 to 5 ms, and a standby learnt of a commit
only after two more: its acknowledgement, and the primary's commit index coming back.

## The change

The primary announces each sync. An entry of the current term that a standby has synced too is on the primary and a
standby, which is all that durable means. Simulated, with 2 ms hops, 1 ms syncs and 10,000 calls a second
(`commit_latency_on_slow_hops`), from a call entering a standby to its record being released there:

| A standby waits for | p50 | p99 | Primary's messages out, in `feed_costs` at 250 edges |
| --- | --- | --- | --- |
| the commit index | 10.4 ms | 11.5 ms | 3,523 a second |
| word of the primary's sync | 6.4 ms | 7.7 ms | 4,490 a second |

Calls at the primary take 5.9 ms either way. The commit index is left out for a standby that can work it out.

## The trap

When only the primary counts syncs, its count dies with its disk. Word of a sync does not: it can arrive, with the entry,
after the primary has lost its disk, restarted, and heard from this standby that the log ends earlier. The standby would
release an entry that it alone holds, and the other two could elect a primary without it.

So the word must echo a challenge, which a standby draws anew when it starts and whenever that voter asks the restart
rule's question. With the check removed, `late_word_of_a_sync_on_a_disk_that_was_lost_since_commits_nothing` fails, and
none of the 150 random runs does.
