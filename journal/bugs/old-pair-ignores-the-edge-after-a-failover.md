# Old disks ignored an edge after a failover

A model that tried the admitted and suspected bugs on the real programs crashed the primary, confirmed ten calls, and put the other two disks back. The voters had heard an edge with those calls for five seconds, and served without them.

**Cause.** Whole disks that had every commit of their last term were taken for a deliberate rollback of a stopped world. Any failover leaves the same sign.

**Fix.** That exception is gone. A run that has not served heeds every edge of its world.

**What failed.** Deleting the record of terms as well let an edge of an erased history stop the new one at its next election, so it stays for runs that have served.
Heeding edges sooner also uncovered a race: word that came just before a stale waiver was given up for good, while word that came just after was kept until the waiver lapsed. Both are now kept.

**Cost.** A deliberate rollback beside a running edge or continuous backup needs `accept-loss`. Four tests and the simulator's operator, which required serving unasked, now give it.

**Test.** `old_disks_wait_beside_an_edge_whose_further_commits_are_all_of_a_later_term`, which replaces an expected failure.
