# A quiet world's log outgrew its bound

Found by a model that tested the mends of the voters.

**How it showed.** With three small commits a second and 32 elections behind it, a world wrote 667 bytes of log for each entry, against 79 in
bb8e745. An entry counted for about 100 toward the next checkpoint, so an interval of 64 MiB would have been about 430 MiB on disk.

**Cause.** To [record its latest commit](old-pair-ignores-the-running-third.md), a voter wrote all of its metadata, with up to 65 landmarks.
Checkpoints fell due by the entries alone.

**Options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Record commits less often | It widens the window in which a loss goes unnoticed. |
| Only count the metadata | The bound holds, but the log stays eight times as large. |
| Put the commit in the note of the synced end | That is never synced, and the commit must outlast a power cut. |
| A record with a new tag | bb8e745 would take it for damage. A new version of the format would end going back in an upgrade. |
| The commit as a further field of the `prepared` record | Chosen. Repeating that record changes nothing, and bb8e745 skips the field. |

The `lost through` record could have carried the field too, but start-up derives that value anew, so repeating it is not neutral.

**Fix.** A commit is recorded at the same moments as before, in 33 bytes. The whole metadata is still written for a term's first commit, and
whenever the last metadata and that one position would not rebuild the landmarks exactly. Each entry also counts for 45 more bytes, the size of
such a group. That is reckoned from the indexes, so a restart does not forget it.

**Cost.** Checkpoints come a little sooner where entries are tiny. A voter that goes back to bb8e745 does not read these records.

**Tests.** `a_quiet_world_takes_its_checkpoint_within_the_bound_on_its_log` saw 81,075 bytes for a bound of 32,768 before.
`the_latest_commit_outlasts_its_segment_but_not_newer_metadata` covers the record, and three tests of losses fail if start-up ignores it.
The script now shows 124 bytes for each entry. bb8e745 opened logs with these records and reported no damage.
