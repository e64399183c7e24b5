# A primary whose reads hung kept its role

Found by a model that tested the voters, with `hung-reads-keep-the-primary`. A standby stood at chunk 0 for 40 s, though the other standby had the same data.

**Cause.** Nothing timed the reads of chunks for peers, and a running standby fetches only from the primary.

**Fix.** Those reads are timed, apart from the syncs. One hangs after 2 s plus eight syncs, a bound that holds now that the lane
[works in turns](copy-starts-over-on-slow-disks.md). The primary then hands over to a current standby.

Counting them with the syncs would have been one line. By reading, it has three faults. The wait would enter the commit time, and move a primary for serving a
download. The voter would not stand for election, though it may have the only log that can win. And it would hand over to the very standby that is behind.

**Left.** A hung scrub is noticed only when a peer asks for a chunk. Until then the voter writes no checkpoint.

**Test.** `a_primary_that_cannot_read_the_checkpoint_for_a_standby_hands_over`.
