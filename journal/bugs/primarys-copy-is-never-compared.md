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
