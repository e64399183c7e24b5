# A node that really runs short stops the world's growth

The world's size is worked out from its rows, and [that left out holes](bugs/deleted-rows-leave-holes-that-kill-the-voters.md) for three releases. The next omission should end in `MemoryFull`, and not in three dead voters.
A node already read its own use of memory, but only to warn and to exit.

| Option | Result |
| --- | --- |
| A new input that says "stop growing" | Only reasoned about. It needs a format level, and a second way to refuse beside the limit. |
| Lower the limit once use passes a mark | Only reasoned about. The writer hears 200 ms later or more, and a world can grow by 100 MiB a second. Raising it again needs a memory of its own. |
| **Report the limit at which large tables would reach the mark** | Chosen. It follows from the present use alone, so the writer knows it ahead, and it rises as soon as memory is free. |

Voters and edges already report limits, so no format changes. A lower limit makes no replay stricter, since a node is strict only under a limit above its own.

Under `ulimit -d` the system's figure includes what the allocator keeps for later, and never falls on a large node. Resident memory alone would be too cautious on a small one, whose stacks take less than their reserve. A node is near a limit only if it is by both.

`memory_mib` does not count here. A node that passes its setting on a large machine is in no danger, and one player's load would then refuse everyone's rows. For the same reason the limit never falls below a quarter.

**What is left.** A voter that died with its limit lowered left it so, until [a later mend](bugs/dead-voter-leaves-the-limit-lowered.md). No cgroup was tried.

**Tests.** `the_world_stops_growing_for_a_node_that_really_runs_short` has the edge whose death an earlier test required. That test now pauses the edge while the world grows, and leaves it no memory to catch up.
Its first form left a running edge no memory, and failed once because the edge had stopped the world in time.
