# A lagging standby was sent more than its window

Found by a model that tested the voters, with `lagging-standby-is-sent-past-its-window`: 80 MiB were unacknowledged on a narrow link, where the
bound is about 8. It came up again as seed 137 of `no_durable_batch_is_lost_to_disks_from_an_earlier_absence`, once other mends had changed what
that seed does. A standby stood at chunk 0 for over 20 s.

**Cause.** I first suspected the repeated word of a checkpoint, but that takes the other connection. A trace showed one more entry leaving with each
heartbeat's answer, since raft-rs takes that for a sign of loss. The link's queue grew from 16 s to 67 s while the test waited for it to empty.

**Fix.** The library hears four such answers, and more only when a ping has come back through the entries' queue. On a short, healthy link that happens
before the four are used. The script now shows 15 MiB, by a count that includes all other messages.

**Cost.** On a long or queued link, lost entries are sent again at most four times in a round trip.

**Test.** `a_standby_on_a_narrow_link_is_sent_little_more_than_a_window`.
