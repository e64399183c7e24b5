# Large entries moved the primary between equally narrow links

Found by a model that tested the voters (`load-moves-the-primary-between-equal-links`). With 6 Mbit/s from each voter, large calls made the primary hand
over, and a publish of 8 MB at 10 Mbit/s failed in 3 of 4 tries.

**Cause.** A successor's link must carry eight times the primary's load. That load was what had been released in the last 400 ms, which is nothing
while a large entry travels. So the link was tested with one byte, and passed.

**Fix.** An entry counts when it is appended, and the load is no less than its mean since the queue began. While an entry is on its way, that mean
is at least what the primary's link carries of it, so an equal link fails the test.

Holding the peak was considered. One burst would then have kept a primary with a truly narrow link in its place for as long as its queue stood.

**Cost.** After a very large entry, a primary whose link really is the narrow one stays until the mean has fallen.

**Test.** `large_entries_that_fill_any_link_move_nothing`, which failed first.
