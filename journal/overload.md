# Whose calls to refuse

The load clock below remains. [Shares](shares.md) and [surges](surges.md) tell what replaced the rest.

**Problem.** One thread runs everyone's calls. A fixed budget for each identity is either too small for a service that
makes 20,000 honest calls a second, or too large to protect anyone from a player whose calls take 15 ms each. And a refused
call counts as infinitely late, so a hiccup must not cause one.

**Choice.** Budgets apply only when the writer is contended, and contention is read from how long calls have waited. The
wait is taken on a clock that runs only while the writer works for players or waits for the log. Wall-clock waits were
rejected by reasoning alone: every migration, import or pause of the process would have ended in a burst of refusals.
`docs/internals/writer.md` has the thresholds. They are judgements, checked by the scenarios in
`crates/writer/tests/all/load.rs` on simulated time; they were not tuned on a real cluster.

**What failed.** The first rule for broad overload (43f2b75) refused callers who had used more than the average once waits
passed 100 ms. In a test with 100 equal callers offering three times the writer's capacity, and 20 light ones, light
callers were refused too. Equal callers are all near the average, so too few were over it; the queue grew to 250 ms,
where everyone is refused. Now the bar falls from the average to nothing between 100 and 250 ms (db7812e). In the same
test no light caller is refused, every heavy one makes progress, and the writer stays over 95% busy.

**Timers.** The first draft gave timers the first half of each 400 µs slice, and inputs the rest but at least one. A job
that takes 5 ms and sets itself again would then have let one call through for each 5 ms. This was found by reading, not by
a run. Inputs are now owed as much time as timers took before timers run again, and a test holds that.
