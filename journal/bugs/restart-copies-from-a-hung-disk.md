# A node asked the same hung source for ever

Found by a model that tested the voters. In `restart-copies-from-a-hung-disk`, two healthy voters committed nothing for 60 s. In
`edge-asks-the-hung-voter-for-ever`, a new edge was still at chunk 0 after 45 s.

**Cause.** Neither remembered a failure. The voter chose the greatest log and number in each round, and the edge the first offer.

**Fix.** `Setbacks` counts how often each source was given up. A voter chooses the one with the fewest. An edge passes over a voter's offers for half a
second for each. A voter whose [reads hang](hung-reads-keep-the-primary.md) also offers no checkpoint.

A voter must not settle for less than the best log. Taking only sources that had answered with the same end would often fail under load, where the primary is
a little ahead. So any log that ends in the best one's term may be tried, since it is a part of that log. The existing check of each answer
still refuses a source that has not reached the best end by then.

**Cost.** An edge waits half a second longer after each failure of its only source.

A backup that seeks the oldest checkpoint at first stayed with the voter that has it. It now turns to another after two failures, as `a_reader_of_the_past_turns_from_voters_whose_checkpoints_hang` shows.

**Tests.** `a_restarted_voter_turns_from_a_source_whose_disk_hangs` and `a_new_edge_turns_from_the_nearest_voter_if_no_chunk_comes_from_there`.
