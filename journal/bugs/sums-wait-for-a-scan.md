# Sums were refused at a publish, and scanned a table for one row

Found by a model that tested administrators' sums over 5 million rows.

**At a publish.** Scans take turns, and each is planned before it waits. Of eight that were asked just before a publish, six got `unavailable`.
Such a sum now starts over under the new schema, which `large_sums_that_wait_their_turn_outlast_a_publish` checks.

**After a slow commit.** A sum becomes a scan if no index has answered it in 200 ms. That time included the commit that makes a read fresh.
With the voters paused for 300 ms, eight sums of `WHERE id = 7` each scanned the table in turn, and the last took 2.8 s. On an edge that is far from
the voters, every sum would have. The time now starts once the read is fresh. The answers are the same either way, so no test tells the two apart.
