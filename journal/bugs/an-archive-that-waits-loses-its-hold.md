# An archive that waits loses its hold

**Found by** two models, one that tested the archive and one that tried outages of S3.

**How it showed.** The archive's disk was full while the voters were restarted in turn, or S3 failed for 16 minutes. The command ran all the time, and got a gap.

**Cause.** The thread that renewed the hold also handed jobs to the store, and blocked when two were waiting.

**Fix.** The hold has a thread and links of its own. A start that waits for its store holds the whole log until it has read the manifest. [The design](../archive-holds.md) has the options.

**Cost.** One more link to each voter. A stuck archive now makes the voters keep their log until their disks run short, so [their index](a-stuck-archive-fills-the-voters-memory.md) was mended first.

**Tests.** `a_voter_that_restarts_hears_of_an_archive_that_waits_for_its_store`, and `an_archive_misses_no_entry_through_short_runs_long_stalls_and_restarts_of_voters`.
