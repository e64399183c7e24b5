# `purge` hung on a full disk

Found by a model that tested `purge` with three voters on a small file system.

**How it showed.** With 200 MiB free, when calls are refused already, a purge worked. With none, the command had not ended after 150 seconds. It waits an hour for each voter.

**Cause.** A purge first ends the log's segment, which needs room for the next one. The log put that off in silence, so the checkpoint, whose failure is reported, was never tried.

**Fix.** The log reports `Done::SegmentPostponed`, and a purge that waits for its segment fails with that cause. A first try reported only a write that failed, and changed nothing: the log looks at the free space first. Refusing every purge on a low disk would have been simpler, but would refuse those that work.

That showed a second fault. The node answered with the status 507, which commands take for a proxy's, so `purge` hid the cause and exited with 3. It is now 409, as for other refusals.

**Tests.** `a_full_disk_is_answered_as_a_refusal` and `a_segment_that_cannot_end_for_lack_of_room_is_reported`.
