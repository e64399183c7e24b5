# A read error that had passed still needed consent

**Found by** the model that mended [the deleted log](passing-read-error-deletes-the-log.md). It was a known issue of 0.4.0, and a model that read the known issues disputed that it had to be.

**How it showed.** The voters could not read the ends of their logs at one start. At the next they read everything, and still asked for `accept-loss`.

**Cause.** The first start recorded a loss of unknown extent, and overwrote the note of the synced end. It also went on from older metadata, or none, which then took the place of the true one.

**Fix.** That start renames the note, which needs no read. A later start scans the earlier segments by that note, and so comes to the verdict that the first would have. The voter then keeps the stricter of the two metadata in each field. Without that, an old voter would have forgotten its successor and served unasked. Getting the count of runs back also mended the simulated voters that old messages had stopped.

Not writing at all during such a start was rejected, since a voter with a bad sector must repair itself.

**Cost.** One small file, which 0.4.0 ignores, and a second scan at such a start. The voter does not read again while it runs, so the error ends with a restart, which its status now advises. Consent is still needed if a power cut has spoiled the note, or falls into that later start.

**Tests.** `no_record_is_lost_whichever_files_cannot_be_read_for_one_start`, which no longer consents, `a_start_that_reads_nothing_hides_no_real_loss` and `an_old_voter_knows_of_its_successor_again_after_a_start_that_read_nothing`.
