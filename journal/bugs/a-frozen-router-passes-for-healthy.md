# A node whose router thread stood still passed for healthy

**Found by** reading.

**Cause.** Committed state left its mail to the [router's thread](../cell-tables.md) while a flag said that routing was costly. Only a delivery could clear that flag.
So if the thread stood still, no client of the node was sent anything, and committed state went on answering the health check and the watchdog.

**Fix.** The flag is now a time, which each delivery renews for half a second. After that the committed thread delivers by itself. If the router stopped between two deliveries, all goes on without it.
If it stopped within one, the committed thread waits for it, so the health check fails and a primary hands over. A visit to the router would have added a third kind of check, and could not have carried on without it.

**Test.** `a_sender_whose_helper_stands_still_stops_taking_turns`, which fails if the time never runs out. No real node's router was frozen.
