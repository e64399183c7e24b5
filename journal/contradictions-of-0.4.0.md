# Where the documents of 0.4.0 contradicted each other

A model that wrote none of the product listed the promises of 0.4.0, and found 18 places where the documents disagreed with each other or with the project's aims. For each we asked first whether the product or the text was wrong.

| | The contradiction | Which was wrong | Outcome |
| --- | --- | --- | --- |
| 1 | The aim is 50 ms at the peak, which holds only on one machine and by datagrams. | The product | Open. The README and the known issues say so. |
| 2 | Fan-out must not stall the writer, but the writer slows when most nodes are late. | Neither | One row's watchers never slow it. It slows only when several nodes, or one with most of the players, cannot keep up, since the other choice is that all changes are seconds late. |
| 3 | Calls are refused for more reasons than a failover or lag. | The text | The promise names full disks, full memory and budgets. |
| 4 | A search from before an archive's start both fails and does not. | The product | It now always fails. |
| 5 | An archive's gaps and its handling of damage were promised too broadly. | The text | The promise names repairs, and says that the command must notice the damage. |
| 6 | Status 1 means that nothing changed, but `archive` stores commits and exits with 1. | The text | The table of statuses says so. Scripts rely on that status, so it stays. |
| 7 | A primary that cannot compile hands over, or refuses calls. | The text | It does both, and both pages say so. |
| 8 | A grown world survives its first voter's old disk only with the new settings. | The text | The promise has the condition. |
| 9 | Nobody is online without a session, but a hook may wait. | The text | The promise says when a player goes offline. |
| 10 | A query's speed shows no guess, but it shows whether a unique key exists. | Both | The promise names its exceptions. The rest are open bugs. |
| 11 | The lists of unknown outcomes and of reasons to stop were incomplete. | The text | They are complete. |
| 12 | Overdue timers, reads on full disks and a start after SIGTERM did not always keep their promises. | The product | Each is a bug with a page of its own, or a known issue. |
| 13 | The later known issues "only cost time", but some cost events or memory. | The text | The page says so. |
| 14 | No call fails in an upgrade, but HTTP callers may get 503. | The text | The README speaks of SDKs. |
| 15 | A copy never gets a seat, but can become a voter. | The text | It has none while it is a copy. |
| 16 | Widening copies a table in more cases than the changelog named. | The text | The changelog names them. |
| 17 | A text cannot become bytes, but two pages describe that. | The text | They say that earlier releases allowed it. |
| 18 | Key files are private, except on Windows. | The text | The promise has the exception. |

Rows 3, 5, 8, 9, 10, 14 and 18 narrow a promise's wording to what another page already said. None of them is a mend. Rows 9 and 18 could be mended in the product, so they are known issues.
