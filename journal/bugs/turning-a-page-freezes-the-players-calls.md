# Turning a list's pages froze the player's calls

Script: `turning-a-page-freezes-the-players-calls`. Found by a model that tested the latest mends. It came from the mend of
[call-overtakes-the-subscription-before-it](call-overtakes-the-subscription-before-it.md).

**How it showed.** A player walked, and three times replaced a sorted query on 100,000 rows with no index. 31 of 50 steps took over 1 s, and the slowest 6.6 s.
Before that mend the slowest took 10 ms.

**Cause.** A call was held behind every change that set a query, even one that waited for the player's share of the thread.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Hold a call for a limited time | The event is lost whenever the time runs out. |
| Ask committed state whether a change has events | It sees one change of a connection at a time, so it would need a second line of questions. |
| Hold if the text has an event table's name | A list that is sorted by a column `damage` would freeze in a game with an event `damage`. |
| Hold if that name stands where a table can | Chosen. A query on rows gets the call's rows in its block anyway. |

Each connection has the event tables' names from its own schema, so a player cannot find a private table by a wait. Only a text that has such a name is split into
tokens, and only 16 KiB of a change, since a shard's time is on nobody's account. Past that the name alone counts.

**What stays.** Changes are answered in order, so a call behind a query on events also waits for slow queries before that one. The other choice is to lose the event.
A row that one call writes and the next deletes may never reach a query that has no answer yet, as in the last release.

**Tests.** `a_call_waits_only_for_a_query_on_events`. The older test held its call behind the text `nonsense`, which now holds nothing. It uses a bad query on events instead.
