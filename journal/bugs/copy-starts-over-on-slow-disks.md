# A checkpoint's download started over without end

Found by a model that tested the voters, with `copy-starts-over-on-slow-disks`. On disks with 30 ms syncs, an empty voter began a checkpoint of 200 MB
seven times in 120 s.

**Cause.** The source filled a whole segment in one job, 128 syncs, on the lane that also reads chunks. The receiver threw all its chunks away after
about 2 s without a new one. Reading back a checkpoint, and a queue of chunks to write, blocked the lane in the same way.

**Fix, at the source.** The lane works in turns of a few syncs, with reads first, and sends itself a job to go on.

**Fix, at the receiver.** A longer fixed wait would only move the limit, and would delay the turn from a dead source. So a source that still answers
pings is given as long as the download has taken, which is what starting over would cost. Its wait also doubles after each failure, or disks with
4.5 s syncs would never deliver a first chunk. A silent source is left as soon as before.

The same report noted that edges on a shared narrow link started over. An edge's place among the four lapsed between two of its requests. Now
only a download's first chunks can be refused for want of a place.

**What failed.**
- The doubled wait kept a standby with a hung primary after the hand-over, and an existing test missed its 4 s. A download now yields to another
  voter's offer once its silence has lasted longer than its progress.
- Pinging only with each repeat needed a long limit on silence, and an edge took over 5 s to leave a dead source. It now pings twice a second.
- At first, a segment that was being hurried fell back to the paced 8 MiB a second at the next stall, where the old single job would have finished it.
  On a loaded machine `memory_and_disk_level_off_while_fifty_players_change_the_same_rows` then saw the directory grow from 247 to 340 MB. Hurried work
  now stays hurried, and four runs of that test peaked at 198 to 222 MB. That this caused the growth is inferred. The fall back itself has a test.

**Result.** The voter serves after 22 s, with no fresh start.

**Cost.** A source whose reads hang in mid-download is left up to 30 s later. On very narrow links, more than four edges may fetch from a voter at once.
Deleting files, and finishing the check of a checkpoint when the next begins, are still single jobs.

**Tests.** `a_chunk_is_read_without_waiting_for_long_work`, `work_that_was_hurried_does_not_go_back_to_steps`,
`a_checkpoint_does_not_start_over_when_its_source_stalls`, `nodes_catch_up_from_disks_that_are_all_slower_than_a_hang` and
`edges_that_share_a_narrow_link_keep_their_places`.
