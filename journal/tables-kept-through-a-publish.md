# A publish sends again only the tables that it alters

**The problem.** A model that built a survival game patched it three times. Each patch added a column to a small table, and each sent every player 840 KB of terrain that had not changed.
A client that read any altered table lost its whole cache, and got a snapshot.

## Options

Only the last was built. The others were judged by reading.

| Option | Trouble |
| --- | --- |
| Drop the altered tables with one block, and restore their queries with another. Shipped clients understand both | In between, the cache is at no offset that the world had, and the game sees every row deleted and inserted |
| Keep the other queries live, and let the SDK hold back their transactions until the altered tables arrive | Three SDKs would have to merge transactions and delay outcomes |
| The client sends hashes of its rows, and the node leaves out those that match | It takes a round trip, and saves nothing on a terrain of small rows. It would also help a client that was away, so it is still worth building |
| Read the publish as one long commit | Chosen |

A catch-up can already compare a view on both sides of a commit. For a publish, the view before it lacks the queries on altered tables, and the view after it has them all. The comparison then
gives the altered tables whole, and for the others only what the publish's hook did to them. That goes as a snapshot at the publish's own offset, after a message that names the tables to keep.
Each SDK needed about ten lines. Whatever goes wrong on the way, such as a query that no longer fits or a second publish, ends in a whole snapshot as before.

## The cost

A snapshot at the publish's offset leaves the client behind, so it must then follow the commits since. At Emberfall's peak that takes [about 2.3 ms a client](returning-players.md), where a snapshot from cell tables takes
under 0.2. With 40,000 players the wait would feed itself. So the node counts the caches that a publish has partly outdated, and gives whole snapshots once that count times the commits since passes 50 million.
For 3,000 players at 5,000 commits a second that is after 3 s, and for the peak after 20 ms. Choosing by the size of the kept tables would be better, but under a rule the node knows only sizes that include hidden rows.

A client that is away during the publish still gets a whole snapshot.

**A bug before release.** The Rust client remembered the tables to keep beyond the end of a connection. If that ended just after the message, the next connection's whole snapshot was added to the old rows.
I had not run the simulator before landing, and its fixed seed 5000000005 found this. The other two SDKs make a new decoder for each connection.

**Tests.** `oracle/kept_tables.rs` in the views changes rules, converts tables and adds columns under random queries, with commits and further publishes between the slices. It compares every step with a fresh node, and counts
the events. The scenario `12-new-release` covers the SDKs.
