# A slow standby filled its disk for good

A model that tested a commit's way through threads, disks and networks kept a standby short of CPU for a minute. Its log took all 900 MiB of the disk, for a world of 14 MiB.
It then had no room for the checkpoint that would have freed the log.

**Cause.** A checkpoint asked for one chunk of 128 KiB at a time, and each request waited behind 8 MiB of log. Nothing bounded the log that was taken and not applied either.

**Fix.** A checkpoint asks for as many bytes as have been released since it began, up to a window at once. A standby or spare takes no entries while it has over one checkpoint interval to apply, and room for under four.
Refusing entries only once the disk is low was rejected, since a large world's checkpoint no longer fits by then.
A fixed bound of three intervals was tried first. `a_winner_that_cannot_begin_to_lead_can_hand_over` showed that it kept a stuck standby with ample room from carrying commits.

**Cost.** A node that is behind makes up to 8 MiB of its image in a row. If both standbys are that far behind and that short of room, commits go at their pace. Each entry takes a place in one more queue.
A disk that an earlier release has already filled still needs room from an operator.

**Tests.** `a_checkpoint_keeps_pace_with_the_log_on_a_standby_that_is_always_behind` and `a_node_that_applies_nothing_stops_taking_entries_and_catches_up_later`.
