# A promoted world gets no hold from its archive

**Found by** an existing test, before any release had the bug.

**How it showed.** With a node's file from before a promotion, `archive --once` stored all and then failed, since no voter had confirmed its hold. A running archive would have had no hold at all.

**Cause.** The [edge that only holds the log](../archive-holds.md) skipped the search for a promoted copy, together with all that follows the log. So it kept asking the lost voters.

**Fix.** It takes part in that search, and learns the world and the voters from an offer, but loads no image.

**Cost.** While it hears no voter, it dials the copies, as every edge does.

**Tests.** `an_archive_ends_at_a_promotion_and_keeps_the_calls_that_it_lost`.
