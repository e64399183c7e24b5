# A watcher of large ticks never catches up

**Found by** a model that recorded clients while nodes failed. Its game wrote 2,500 of a table's 50,000 rows ten times a second, and some clients watched 1,000 of those by a range that had no index.
All was well while they stayed connected. After a reconnect of 30 ms, such a client waited 5 s and got a snapshot. Some had their query suspended, calls waited up to 23 s, and a drain disconnected seven clients.

**Wrong guess.** The machine was overloaded, so that was blamed first. But the clients did not catch up after all calls had stopped either. A profile showed the committed threads in scans of the table.

**Cause.** A catch-up follows a commit with the live code if that fits into one step. Otherwise it reads the view before and after the commit, which without an index is two scans.
The estimate charged each written row for all of the connection's groups of topics, although the live code tries a row only against those that read its table. So a few queries on other tables made a tick too long.

| Option | Work for one tick, with six other queries |
| --- | --- |
| Before | 139,150 |
| Count by table. Chosen | 15,842 |
| Allow a longer step | Not tried. Every player of the node waits for a step |
| Follow a large commit in slices | Not built. The live code binds and matches a whole commit at once |

A table that a subquery reads is still charged for all groups, since its rows bring those of others along.

**What is left.** A tick of more than 5,000 rows is still too long, and so is a smaller one for a client with several queries on its table. An index on the query's columns makes both reads shorter.
It was not enough in [two records](../last-check.md) on a busy machine. In one, the client had five queries on that table, with nearly 9,000 rows.

**Tests.** `engine/views/tests/all/large_ticks.rs` has one for the mend, and one for what was left. That passes since a catch-up
[follows only its own changes](login-wave-beside-events-never-clears.md).
