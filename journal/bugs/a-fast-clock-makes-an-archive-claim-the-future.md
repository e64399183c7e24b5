# A fast clock makes an archive claim the future

**Found by** a model that tested the archive.

**How it showed.** The archive's clock was two hours fast for five seconds. For two hours, a restore by time could lack confirmed calls and be called intact, and the lag's metric stayed at 0. Backups did the same.

**Cause.** The time until which nothing is missing came from the command's own clock, and the manifest kept the greatest value.

**Fix.** That time is the earlier of the command's clock and the voters'. Each new one replaces the last, and a start forgets one that lies in the future. The lag is measured by the monotonic clock.

**Cost.** With a slow clock, a time after the last commit is refused for longer. A backup that 0.4.0 took by a fast clock keeps its wrong time.

**Tests.** `a_fast_clock_makes_no_archive_or_backup_claim_a_later_time`, and `a_time_that_a_fast_clock_stored_is_given_up`.
