# Queries that were accepted one by one never came back

Found by a model that tested the views, with `accepted-queries-never-come-back`.

**How it showed.** A player had a top 10 and a filter, both without an index, on 220,000 rows. After a publish or a reconnect it got no snapshot and no
suspension for 90 s, in an idle world.

**Cause.** Together the two pass a request's limit, so they are to be tried apart, in a *trial*. A new trial was kept only if its player could afford a long
request at that moment. But binding the two had just overdrawn the reserve. So the trial was dropped, the reserve filled, and all began again.

**The fix.** A trial that follows a long read is always kept. Its allowance of pauses is now for each step that it makes, eight, where it was one sum for the
whole trial. That leaves room for [a read that commits interrupt](reads-begin-again-for-ever.md). Keeping every trial was not tried: one that may
not be long would spin.

**Cost.** None measured. The trial's work is bounded as before.

**Test.** `long_queries_are_served_together`, in the sessions' `endings.rs`.
