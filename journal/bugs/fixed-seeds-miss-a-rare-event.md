# The simulator's fixed seeds missed a rare event

Found by the full CI.

**How it showed.** All of seeds 0..500 kept every promise, but in none was a disk of an erased history turned away. The test requires that to happen.

**Cause.** Any change to the engine's timing deals the seeds anew, and that event is rare. Of seeds 0..2000, nine had it at 45997c7c, the first being 511, and 15 had it at afed090d.
At nine in 2,000, 500 seeds miss it after one change in ten. The counts are too small to show that the rate has fallen. Seeds 0..4000 all kept their promises.

**Mend.** The test runs seeds 0..1500, which include the old ones, with the same assertions. They miss the event after about one change in 1,000, and take about four more minutes of CPU.
Naming seed 511 would be cheaper, but the next change would deal that one anew too.
