# The tests of surges varied from run to run

**Found** by a run of CI, in which `a_disk_that_lacks_bandwidth_and_has_long_syncs_keeps_a_short_queue` passed, though it is expected to fail.

**Cause.** These tests run in simulated time, but their clients had no seeds. Twelve runs of the one world that showed the bug had p99s of 1.13 to 1.23 s, on both sides of its bound of 1.17. Any other test of that rig near its bound could have failed in the same way.

**Mend.** Each client has a seed, and three runs then printed the same figures for the swinging worlds. That world now passes, but the bug remains: 7 of the 14 worlds with such a disk among the first 100 miss the bound.
So that test plays the first 24 worlds in place of 12, with the same bound.

**A further find.** The test of the other narrow ways keeps its 12 worlds. In a trial with 24, one of the new ones had a p99 of 828 ms and missed its bound. It is not mended, and has a test of its own that is expected to fail.
