# Fetching rows for a stream's first call

**Problem.** The writer fetches the rows that a stream's last calls read, so a stream's first call waits for each of its own. At five times the peak, the writer made 242,000 commits in
the first second and 320,000 in the next, and [refused 95,000 calls](large-runs.md) meanwhile. A new primary has no trails either, just when it has a backlog.

| Option | Result |
| --- | --- |
| Learn which table has the caller's identity as its key, and which of its columns are keys of other tables | Chosen |
| Note the rows that the connect hook reads | Only reasoned about. It does nothing for a new primary |
| Standbys note the rows that each record writes | Only reasoned about. A record does not show the rows that were only read |

Commit a197712f switched this and other changes on by turns, for each millisecond's calls of the writer's benchmark. These are times in percent, in two runs of each size on a busy machine.
A switch that did nothing read 92 to 106, and once 114, so only the first two rows show a gain. They were kept.

| Change | Timed | 40,000 players | 200,000 |
| --- | --- | --- | --- |
| Rows by the caller's identity | the writer, in the first sixth of a run | 94, 97 | 85, 77 |
| Each pass works out all its addresses before it asks for any | replay and views, in the first sixth and the rest | 97, 92; 96, 98 | 88, 96; 95, 96 |
| | the writer, in the rest | 101, 100 | 94, 97 |
| That with the non-temporal hint | replay and views, in the rest | 93, 96 | 94, 97 |
| That with the hint for writing | the same | 98, 96 | 96, 96 |
| The same order for hash indexes | the same | 103, 97 | 102, 102 |
| A group's topics are fetched with its rows | the same | 101, 101 | 107, 104 |
| Accounts are charged a quarter as often | the writer, in the rest | 91, 102 | 101, 101 |

We had expected a tenth from the topics, since a profile put that much on their look-up. It did not repay working out each row's code twice.
Alone, the writer takes 1.8 to 2.1 µs a call on 15 million rows. In a node on a shared host it took 2.9, with a profile of much the same shape.
