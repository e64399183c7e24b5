# A primary whose reads hung kept its role

Found by a model that tested the voters, with `hung-reads-keep-the-primary`. A standby stood at chunk 0 for 40 s, though the other standby had the same data.

**Cause.** Nothing timed the reads of chunks for peers, and a running standby fetches only from the primary.

**Fix.** Those reads are timed, apart from the syncs. One hangs after 2 s plus eight syncs, a bound that holds now that the lane
[works in turns](copy-starts-over-on-slow-disks.md). The primary then hands over to a current standby.

Counting them with the syncs would have been one line. By reading, it has three faults. The wait would enter the commit time, and move a primary for serving a
download. The voter would not stand for election, though it may have the only log that can win. And it would hand over to the very standby that is behind.

At first a hung scrub was noticed only when a peer asked for a chunk, and until then the voter wrote no checkpoint. A background lane that has answered nothing for 30 s now counts as hung too, which
`a_primary_whose_scrub_hangs_hands_over_though_no_peer_needs_a_chunk` holds.

**Test.** `a_primary_that_cannot_read_the_checkpoint_for_a_standby_hands_over`.
