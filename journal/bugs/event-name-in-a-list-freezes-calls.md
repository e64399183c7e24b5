# An event table's name in a list held its player's calls

A model that tested the clients found it.

**How it showed.** `SELECT * FROM note WHERE text IN ('letter', 'receipt')` waited behind its player's reads, and `receipt` is an event table. The next call took 3.4 to 3.7 s. It now takes 5 ms.

**Cause.** `possible_event_sources` offered whatever followed any comma after `FROM`. [Earlier mends](query-on-a-coming-table-misses-events.md) had its caller discount some of those.

**Mend.** It follows parentheses, each pair with clauses of its own, so a comma counts only where it separates tables. The caller's special case is gone.
Parsing the query would be exact too, but a shard's time is on nobody's account, so I did not try it. In a change of over 16 KiB, any mention of the name still holds calls.

**Test.** `a_call_waits_only_for_a_query_on_events` has such a list, and a table after a list and a comma.
