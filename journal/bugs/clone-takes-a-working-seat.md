# A clone displaced a working voter that was far away

Found by a model that tested the voters, with `clone-takes-a-working-seat`.

**How it showed.** With voters 40 ms apart, a process that started from a copy of the primary's disk took the seat, and the primary stopped for good.

**Cause.** A run with the holder's own disk is nearly always its restart, so the holder had only 25 ms to echo, however far away it was.

**Fix.** It has 25 ms and twice the longest round trip of the last ten seconds, or a second if none was measured. The shortest would not do: a clone that is nearer
answers pings under the same number. Always waiting a second would need no such rule, but would add that second to each restart that breaks no link.

**Left.** A holder that stalls for longer than that just as the clone asks still looks dead, as [one that is unheard](../seats.md) does.
That loses no call. Whatever the holder helped to commit is on another voter, which answers the clone only after it has shut the holder out, so the clone copies it before it serves or votes.
`a_clone_that_displaces_a_stalled_holder_loses_no_commit` stalls a primary or a standby for 20 to 615 ms under load, with the latest commits on its disk and one other. It passed with no change to the code.

**Cost.** Such a restart takes two round trips longer. **Test.** `a_clone_does_not_displace_a_working_voter_that_is_far_away`, which failed before.
