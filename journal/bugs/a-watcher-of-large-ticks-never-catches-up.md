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

Two later records, with ticks of 7,000 of 70,000 rows, had a `COUNT(*)` of most rows and a ranking of 9 suspended. Such a query gets few rows, but its input has all that a tick writes.
The records were gone, so the two queries were replayed in a unit test. With an index, a missed tick took 533,000 and 393,000 rows of work, or 27 and 20 ms. With ticks of 2,500 of 25,000 rows it took 40,000 and 54,000.
At ten ticks a second, four or five such clients who are behind together take all of the thread. So that is most likely this bug.

**Tests.** `engine/views/tests/all/large_ticks.rs` has one for the mend, and one for what was left. That passes since a catch-up
[follows only its own changes](login-wave-beside-events-never-clears.md).

## Ticks in parts

The last option was built later, for the rows that need no whole commit. A public row that no join or ranking ties to others gives its operation by itself, and in the order of the commit.
So a catch-up now shows such rows to the live code a slice at a time, and the commit's private rows and events in one last step. Counts are written once, at the end.

- **The private rows go last.** In the first draft they went first. A later public row could then turn out to close a permission, after the player's condition had been tried on a value that it hides.
- **A longer step was rejected.** It would cover rankings too, and is no longer than the tick's own commit. But a large commit stays in a quiet world's history, and one player could have it replayed without end.
- **A commit that moves the view is still read on both sides.** The parts fail when they come to the followed row, and their work is lost.
- **Rankings are left.** A boundary that moves crosses rows that the same tick wrote, and their operations belong among those of earlier parts.

`a_tick_that_is_replayed_in_parts_has_the_bytes_that_live_clients_got` compares 200 random games. `a_tick_of_thousands_of_ranked_rows_is_replayed_without_a_scan` is expected to fail.
