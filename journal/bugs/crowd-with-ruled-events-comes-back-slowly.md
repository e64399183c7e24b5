# A crowd with ruled events came back slowly

**Found by** a model that tested [the mend of the mark on events](events-flag-shows-a-stealthed-unit.md), which caused it. No release has it.

**How it showed.** 2,000 players who watched events under a remainder were cut off for 3 s, and took 12.9 s to come back where they had taken 5.9. Another pair of runs gave 22.8 and 15.1, so its finder counted it only as a lead.

**Cause.** That mend had lifted the limit on work for every rule with a remainder, so each search grew with the wait for the others.

**Fix.** The limit is back. Only a query that scans stored rows under a remainder counts otherwise.

**Test.** `the_search_for_missed_events_has_a_limit_under_any_rule` in `engine/views`.
