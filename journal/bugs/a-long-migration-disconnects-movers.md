# A long migration disconnected the primary's players

**Found by** a model that tested the limits of 0.5.0 before its release. 0.4.0 has it too.

**How it showed.** During a `migrate` hook of 12 s, the primary called itself late and sent its players elsewhere. About 300 of 1,200 were disconnected until the hook had ended.

**Causes.** A voter's lag is that of the slower of its two copies of the world. Its players wait only for committed state, but the writer's standstill counted as their delay.
And a mover leaves its node before it logs in at the next, which needs the writer.

**Fix.** A voter notices when its writer stays at one place behind committed state for two samples, which is about half a second. It then reports no delay until the figures of that time have passed. A primary also has nobody moved meanwhile, whatever the reason.

**Not chosen.** The node that is to take a mover could wait for a new commit as a sign of life, but an idle world makes none.

**Left.** Moves that were ordered just before the standstill, and those of a drain, can still meet it.

**Test.** `a_writer_that_stands_makes_no_node_late_and_has_nobody_moved` covers the rule. Only the tester's script covers real nodes, since a loaded machine moves players for other reasons.
