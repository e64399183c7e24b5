# The lead stayed with a starved voter, or went to one

**How it showed.** A model that stressed release 0.4.0 stopped the primary and one standby for two thirds of their time. The lead never moved, and 12 to 14% of calls were refused.
When it starved one standby and slowed the primary's disk, 15 of 18 hand-overs went to the starved standby. On separate machines, a primary that lost 5 of its 8 cores kept the lead too.

**Cause.** A voter pings from its own timer, so a starved one pings just after it has got the CPU back, and the answer comes at once. The healthy voter's pings meet the whole stall.
So each stall was charged to the wrong voter. A move also needed the commit time to halve, which one healthy voter among three cannot do, since it needs a sick partner.

**Mend.** Each node [measures its own stalls](../slow-voters.md). Voters take stalls out of their round trips and syncs, and add each machine's where they belong.
A much better machine gets the lead for a smaller gain.

`the_one_healthy_voter_leads_within_three_seconds` and `the_lead_goes_to_the_best_disk_though_a_commit_needs_the_second_best` fail without the mend.
