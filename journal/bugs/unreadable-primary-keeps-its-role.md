# A primary whose reads all failed kept its role

A lead from a model that read the voters' code. It has no script.

**How it showed.** In a test, every read of the primary's disk fails, while writes work. A standby that needed its checkpoint did not catch up, though the other standby had all that it needed.

**Cause.** A running standby is fed only by the primary. Reads that [hang](hung-reads-keep-the-primary.md) move the role, but reads that fail count as damage, which a fresh checkpoint is to repair. That checkpoint fails
when it is read back, and is tried again for ever.

**Fix.** A voter whose repair has failed in this way is unfit until a repair succeeds. As the primary, it hands over to a standby that is fit. It does not wait until a standby needs a read, since it cannot prune its log either.

Counting failed reads of chunks was my first plan. It would have missed this case, because after the first failure the voter has no checkpoint to offer, and nobody asks again. Handing over at any damage would move the role for one
bad sector that is repaired in a moment.

**Cost.** None in other cases. **Test.** `a_primary_whose_reads_all_fail_hands_over_for_a_standby_that_needs_them`, which failed before.
