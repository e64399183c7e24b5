# The history took more memory than it counted

**Found by** a model that ran [older scripts on 0.4.0](../older-scripts-on-0.4.0.md).

**How it showed.** An edge that caught up on 20,480 changes to a row of 60 kB took about 800 MiB, while its history counted 543. That was listed as a history of one and a half times its count.

**Cause.** That guess was mostly wrong. These are single runs of the same script, with the history at 543 MiB in each, and an edge that began at 54 to 59 MiB.

| Run | The edge's peak, in MiB |
| --- | --- |
| As it was | 797 |
| Without its one watcher | 662 |
| With the watcher, and an allocator that keeps nothing that is freed | 637 |

So the history took 1.12 times its count. A small program that only fills such blocks took 1.06 to 1.27 times their capacity, depending on their size, and no size took none.
The other 135 MiB were the watcher's frames and batches, which had been freed. The allocator keeps those for four seconds, and a node that nears its limit [ends that](../memory-budget.md).

**Fix.** The history's growth counts a quarter more than its blocks' capacity, as frames do.

**Cost.** The most that a node keeps for the sake of four seconds falls from 512 to 410 MiB of blocks.

**Test.** `a_default_node_with_the_usual_allocator_keeps_to_its_history_and_a_fixed_rest` bounds the whole size of a default node. Its bound must allow for freed memory, so it passed before this too.
