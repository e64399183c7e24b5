# Three tests of the voters that had been eased

A model that read the history from 0.3.0 to 0.4.0 named three places where the voters' tests had become easier. None had been restored.

| What was eased | What was done | Result |
| --- | --- | --- |
| Simulated runs with copies never put all disks back. | They now do, and the operator empties the copies, as the guide says. Runs with a spare or an upgrade still leave that fault out. | 900 seeds with three voters and copies passed. A copy that is not emptied is still covered only by staged tests. |
| A floor of 4 KiB on reads of the log ended the simulator's shortest reads. | Seeds from 400,000,000 cut each read to 1, 128 or 1,024 bytes, except while recovery is timed. | 500 seeds passed. |
| A new message [shifted two tests' draws](copies.md#what-the-tests-found), and they failed. | That version was never committed, and the tests were not named, so it cannot be replayed. `CLUSTER_SEED_SHIFT` shifts the draws of every test instead. | See below. |

With a shift of 2,000, all 382 tests that were run passed. That left out the long random runs, and the tests of links, disks, edges, catching up and slow machines.
With a shift of 1,000, the first 138 tests were run, and one failed. `a_trace_tells_the_writer_the_disks_and_the_links_apart_from_any_node` measured every trace rightly, but its edges had not formed a tree with all the depths that it wants to see.
So a shift can fail a test for no fault of the product. That does not prove it of those two.
