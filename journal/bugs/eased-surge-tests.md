# Surge tests that had been eased

A model that read the project's admissions found three surge tests that were eased before their first commit, and one range that was widened. A model
that mended narrow links put the strict forms back. The aims are 500 ms to an outcome at p99, and at most 5% of calm players' calls refused.

| Strict form | Result | Test |
| --- | --- | --- |
| The simulator's surges are held to 500 ms | 13 of 50 runs without faults missed it, and 20 do after [a later mend](longer-link-passes-for-full.md) | `outcomes_come_within_500_ms_in_random_surges`, expected to fail |
| A writer that needs 20, 30 or 40 µs to read a call meets both aims | p99 is 0.56, 0.89 and 2.1 s, with 6, 15 and 23% refused | `a_writer_that_cannot_even_read_a_surge_meets_every_aim`, expected to fail |
| A skewed crowd has room for 0.8 of its usual calls on a disk or a feed | 4.2 to 8.8% are refused, and 4 of 6 seeds miss | `a_disk_with_room_for_fewer_than_the_usual_calls_spares_calm_players` and its twin for the feed, expected to fail |
| The same with a narrow writer or views, and room for 1.05 | 1.5 to 4.3% are refused | Two new tests, which pass. With less than 1 the crowd would be overload before any surge |
| 60 seeds of each kind instead of 3 | 7 of 600 miss, all with 5.0 to 6.2% refused | `rare_seeds_spare_calm_players`, expected to fail |

**The rare seeds** are 26 and 51 for an even crowd on a narrow disk, 26, 51 and 57 for a skewed one there, and 12 and 46 for a skewed one on a
narrow feed. Each recovers, uses over 0.9 of its room and has a p99 under 370 ms. Three were traced by the second. The surge's first second had 73%,
56% and 79% of their calm refusals, and 15 to 19% of its calm calls were refused. A surging player has made only a call or two by then, so nothing tells
her from a calm one. The first refusals then fall on all alike, and a short surge has too few later calls to bring the share down.

**Tried.** Calm players' calls were given 300 ms in place of 200. Three of four rare seeds then passed, but three of the six with little room still
missed, the slow reader missed as before, and p99 rose by 100 ms everywhere else, to as much as 489. It was not kept. No run lost a call or dropped a
client, so what is left is a matter of speed.

**The frames of `the_budget_follows_what_a_frame_costs`.** Its range of 600 to 800 had become 350 to 750. That case belonged to a rule of pacing
that [was replaced](../frame-holding.md#the-network-was-the-narrower), and cannot be put back: the same 100 watchers now get 250 to 382 frames on purpose.
No range as narrow holds for each watcher, since its place in the queue decides. So each case now also holds the mean within 8% either way, where the first
range allowed 14%, and three of the ranges for single watchers are narrower than they were.
