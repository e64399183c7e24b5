# A standby with a slow disk was late with every commit

**How it showed.** After the lead had left a voter whose syncs took 70 ms, the p99 stayed at 45 ms against a usual 26 to 31. The other standby made each commit durable at once.

**Cause.** The primary had at most 32 messages of entries unacknowledged at a standby, as if each were full. A standby acknowledges only what it has synced, so the slow one got the rest only after each sync.

**Mend.** A standby with slow syncs gets a [wider window](../slow-voters.md#a-standby-with-a-slow-disk) while it lacks few bytes.

`a_standby_with_a_slow_disk_has_commits_as_soon_as_the_other` fails without the mend.
