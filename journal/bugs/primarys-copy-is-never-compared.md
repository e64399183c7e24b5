# The primary's writer copy was never compared

It has no script. The manual admitted it, and a model that read the documents for admitted faults listed it.

**How it showed.** It was never seen to happen. A voter holds the world twice: the writer's copy, on which calls run, and committed state, which is compared with other nodes'.
A standby compared its two. The primary did not, so a fault in its writer's copy could have decided calls wrongly for as long as it led.

**Cause.** The primary's writer is ahead of the durable log, so its checksum is of another place than committed state's.

| Option | Outcome |
| --- | --- |
| Compare only when nothing is ahead | Reasoned only. A busy world would never be compared. |
| Keep the checksum with each proposal, and answer with that of the last durable one | Chosen. A checksum takes no pass over the rows. |

A migration changes the world before its pieces are recorded, so batches that close meanwhile have no checksum. Without that rule, `every_request_runs_exactly_once` fails.

**What is left.** The primary stops about 32 entries after its copies part, and calls that committed until then stand. A row that rots in memory, without any change being applied, does not show.

**Cost.** One checksum for each batch, which was not timed.

**Tests.** `a_writer_that_leads_and_is_ahead_gives_the_checksum_of_the_durable_log`, in the engine's `writer.rs`. The writer's rig compares the two at every commit. 8,000 simulator seeds gave no false
alarm, and with a wrong checksum planted in the primary, 11 of 20 seeds failed.

## In 0.2.0

Voters compare every 0.2 s and edges every 0.5 s. In the cluster's tests a diverged voter stops within 0.5 s and an edge within 1.1 s, where the limits were 2.1 s and 6.1 s.
Asking sooner would by itself never catch a node whose voters lag by more than a round, so a place is asked about again after 3 s.

A diverged node cannot know before it compares, and it takes a fault of memory or of this program, which the promises leave out: nodes may fail, but not lie. Comparing before each release
would add a round trip to every commit. Logging the writer's checksum with each batch would cost none, but a diverged primary would then stop every node, and every replay. Neither was built.

The further messages broke `a_disk_of_the_erased_history_is_kept_out_however_far_it_has_pruned_and_the_others_lag`. By its trace, one outlived the rollback in the harness, as none can on a real link, and told the new
runs of the erased ones. The erased disk then stopped, where the test expects it to wait. The test now lets those messages end.
