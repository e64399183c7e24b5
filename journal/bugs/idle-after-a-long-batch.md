# A surge lasted because nodes said they were idle after each long batch

Found by the simulator's surge 9000000003, once mends to the restart rule had changed what that seed does. With slow views, p99 was 6.8 s in the
surge, and 899 calls were still refused 4 s after it. Without those mends, seed 9000000556 fails with like figures.

**Cause.** A node counted as busy for 250 ms after entries last came. After a batch that took longer than that to apply, it said that it was idle.
With no node busy, the writer was told that all durable records were applied: 159 KB seemed to take 8 ms. So it sent another long batch.

**Fix.** The 250 ms now also run from when the node last applied something. It then reports often for a little longer.

**What remains.** Of 600 surges, three still fail, and two did before any of these changes. Two miss the p99 after the surge by about 1 ms. In
9000000162 the writer is the narrow part, and takes over 4 s to recover, as it did in 9000000378 before. I did not look for that cause.

**Test.** `a_node_that_has_just_applied_a_long_batch_still_holds_the_writer`.
