# After a pause, calls ran before overdue timers

Script: `call-overtakes-timer-after-pause`. Found by a model that tested the writer and game logic.

**How it showed.** All three voters were paused. A call that was sent 3 s after a raid was due banked the gold, and its `cx.now()` was 6 s
before it was sent. 14 of 14 pauses.

**Cause.** A long step of the monotonic clock counts for 1 s, so that one faulty clock cannot move the world. The rest passes once two
clocks show it, but the writer did not wait for them. It counted its backlog by a time that it had reason to doubt.

| Option | Result |
| --- | --- |
| Count the whole step | Only reasoned about. One machine's monotonic clock would fire every timer again. |
| After a cut step, run nothing until fresh bounds come | Built first. It passed the script, and failed 2 of 9,000 seeds of the stricter oracle below. |
| Also wait until the bounds leave room for at most 0.3 s more, but for 2 s at most | Chosen. 15,000 seeds pass. |

I had taken any fresh bounds for good ones. In seed 6405 they came from an answer that had itself sat out a pause, so they were 1.2 s wide, and
world time went to their lower end. In seed 7595 the primary's own wall clock was a year behind and the third voter was down.

That second case has no right answer: a pause with a clock that is behind looks just like a monotonic jump with a peer that is ahead. Waiting
until the clocks agree would let one wrong clock and one dead voter stop the world at any long migration, so the wait ends after 2 s. It takes
three faults together, and is the same limit as at a start.

The writer's own long migration had the same shape, which no script showed. The poll that ran it went on with the time at which it had
begun, so calls that were waiting ran ahead of the timers that had fallen due meanwhile. That poll now runs nothing more.

**Cost.** After a pause, calls wait for one round trip to another voter, or up to 2 s if clocks disagree.

**Tests.** The simulator's oracle excused a paused voter's time for being behind. It now does so only if a clock has been wrong too, and it
rejects any call or hook that commits while a timer is 1.5 s overdue. With no excuse at all, the old code failed 5 of 300 seeds. There are
also two tests in `crates/engine/src/world_clock.rs`, and the migration's in `crates/writer/tests/all/outages.rs`.
