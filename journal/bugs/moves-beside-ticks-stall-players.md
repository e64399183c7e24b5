# Moves beside ticks stalled players

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** During a drain of 1,000 players, calls waited 5.6 s, and over 830 players got snapshots.

**Cause.** That of [slow resumes](small-crowd-resumes-for-five-seconds.md). Also, a mover gave up its place after 500 ms even while it resumed, so more were let in just when resumes were slow.

**Fix.** The same, and a mover that has logged in keeps its place for up to 5 s. The longest wait was then 0.4 s.

**Test.** Those of slow resumes. Keeping the place has no test of its own.
