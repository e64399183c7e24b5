# An accepted publish killed all edges

**Found by** a model that played an operator. Two edges used 60% of their memory. A publish widened a column, and both died while they built the table's second copy. A restarted
edge died again, since it replayed the same log.

**Cause.** Only voters stated limits. An index, an import or plain growth would have done the same, and a spare that was too small died at each start.

**Fix.** It has two halves, since no limit helps a node that was away.

| Half | How |
| --- | --- |
| The world keeps to its edges' limits | An edge sends its limit to the writer as an input, every second. The limits are counters, so they outlast a failover, and lapse after 30 s of silence. |
| A node gives up a world that it cannot hold | Committed state checks the size while it loads an image, and after each batch. An edge tries again later. A voter halts, which the others see as a pause. |

| Option that lost | Why |
| --- | --- |
| Count an edge as half a voter | The reported world took 1.5 GB of a voter and 0.5 GB of an edge, since an edge holds no checkpoint's rows. Edges that worked would have been turned away. So edges have a measure of their own. |
| Let an edge make the world full | One small edge would keep all players out. It stops only large tables, and is named. |
| Only let edges give up | All edges of one size would still leave together. |
| Only refuse publishes | Plain growth has the same end. |
| Carry limits in the feed's reports | They would need merging at each relay and a new link version, and a new primary would start without them. |
| Exit with a clear message | A supervisor restarts the node, and each start costs a voter an upload. |

An index's size shows only once it is built, and one can double a world of small rows. A node that might not have room for its indexes therefore builds them in measured steps,
which is slower.

**What is left.** A plan counts bytes for a voter, and takes an edge to need half. For large rows an edge needs a third, so some publishes that would just fit are refused.

**A publish is measured while it is applied.** A node used to check its size only between batches, so one that was unknown to the writer could run out within a single record.
A hook that inserted 50,000 small rows more than doubled a small world in one step. A loaded world now knows its node's capacity, and replay measures as it rewrites tables, adds columns,
builds indexes and applies the hook's changes. The other option was to log the size that the writer found. It lost, since old logs lack it, and an edge's copy need not be as large as the writer's.
`a_node_that_missed_a_publish_sees_its_size_coming` replays publishes on nodes of sixteen sizes.

**That did not mend voters.** A model that tried it on the real programs found that small edges always waited or served. But a voter that came back with `memory_mib = 96` and a `ulimit -d` of 228 MiB died in a publish whose hook
inserted 1.5 million rows, in one that added indexes, and in one that widened a column. So did a voter of 512 MiB in larger ones. The same growth by calls made it wait, as it should. That is [mended now](small-voter-dies-in-what-it-missed.md).

**Mended later.** A reader of the fix and a test found four gaps.

- An edge whose `ulimit` left it under 64 MiB by the estimate started all the same, and claimed 64 MiB. That figure was made up, and either stopped the world's large tables at 28 MiB or
  was more than the edge had. Such an edge is now refused at its start, as a voter is. A voter with `memory_mib` under such a limit gave up any world of over 48 MiB, and now goes by its setting.
- The test of an edge under `ulimit -d` had been changed to overstate the edge's memory, so nothing showed that the limit is found without a setting. `the_world_keeps_to_an_edges_limit_on_data` does, and passed at once.
- A late spare once stated a limit that the world had outgrown, and so stopped its large tables. It had measured its copy as soon as the replica served, while batches still waited
  for the committed thread. It now goes by that thread's own word. Only a test on a busy machine showed this, once.
- A refused import did not say which edge had too little room. The dry run's answer now names them.

**Tests.** `engine/writer/tests/all/edge_memory.rs` and `crates/cli/tests/all/small_nodes.rs`.
