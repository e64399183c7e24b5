# One seed had no primary for ten seconds

**Found** by a sweep of 7,155 new seeds, on a build with the first changes to the lead, the feed and the writer's window. Seed 7420001522 failed with "in Outage, player 0 cannot commit", and failed again on replay. No check of safety failed.

**How it showed.** The outage began at 24.5 s, with a pause of 5 s and the loss of the primary's disk. The next primary came at 34.9 s. The player then had 29 publishes waiting, and the last was still open at the deadline.

**Cause.** It is not known why the election took so long, nor whether those changes caused it.

**Not mended.** The seed passes at commit a964d9f1, whose timing differs, so no test shows it.
