# A segment that was put back was ignored

Found by a model that tested the voters, with `segment-that-is-put-back-is-ignored`. The last release has it too.

**How it showed.** Three voters started without their oldest segment, and rightly waited. With every file back they still said that the log ended at
entry 1, and `accept-loss` gave the empty world.

**Cause.** The start without the segment records that the log ends at the checkpoint, so the entries come back as a stranded piece. The log crate
knew which position that piece follows, but reported only its entries. The voter presumed a predecessor of the first entry's term. That is wrong
where a term begins right behind the checkpoint, as it does behind the founding one, so the piece never joined the log.

**Fix.** A stranded piece is reported with its base, which is presumed only if the record before it was lost. Nothing else was tried. No stored format
changes, and it costs nothing.

**Test.** `segments_that_are_put_back_end_the_wait_for_consent` takes each of the first three segments away in turn. It failed on the first.
