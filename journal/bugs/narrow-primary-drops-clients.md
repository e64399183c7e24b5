# A narrow primary once dropped healthy clients

The model that [moved the primary](../primary-placement.md#with-real-processes) saw 81 and 98 clients dropped, over 20,000 calls refused, and delays to the
end of the run, and found no cause. A model that mended narrow links tried again, after standbys had been given [a window](publish-jams-edge.md) for their calls.

4,000 players played `steady.toml` for 30 s on a very busy machine. After 6 s the primary's links to the other voters were cut to 3 Mbit/s each way, for good.

| Queue | Elections | Healthy clients dropped | Calls refused, of 180,870 | Audit |
| --- | --- | --- | --- | --- |
| 30 packets | 1 | 0 | 15,525, none after the first 9 s | Clean |
| 1,000 packets | 1 | 0 | 8,176, of which 7,780 in the first 4 s | Clean |

Commits were back at their full rate by then, and stayed there. Some refusals are due, since there is no room for all while the narrow voter
leads, but when it handed over was not recorded. The second run's 396 others came in its last 5 s, and were not traced. So the fault did not come back in two runs, nothing was changed for it, and
its first cause is still unknown. Calls without a window on the old primary's link would explain it.
