# Runs that look alike

For each row of [What no node can tell](../docs/reference/promises.md#what-no-node-can-tell), a model looked for a harmless run in which the nodes that act have the same disks and hear the same messages.
A rule that stopped the harmful run would stop that one too. These are arguments, and only the first is also a test.

| The harmful run | The harmless run | Why they are the same |
| --- | --- | --- |
| All three disks are put back, with no spare or edge in reach | The world stopped when the copies were taken, and starts now | Every disk has the same bytes. `without_a_witness_a_rollback_of_all_disks_gives_the_very_messages_of_a_restart` compares the messages. So no mend can pass the expected failure for this loss |
| C stops. A and B commit, and go back to copies from before that | C stops, and A and B lose power when the copies were taken | The same three disks. That holds for a sole voter's old disk too |
| A and B go back to when C was out, and hear neither C nor an edge | C never returned, and A and B lost power then | The same two disks, and silence. This restart is what putting a voter out is for |
| A stands in for C. B goes back to just before that, and C returns while A is away | Nobody ran the command, and B and C lost power | The command reached only A, and the disk of B that is gone |
| Three machines start from before two were replaced, and no successor reaches them | They were never replaced, and lost power | Neither disks nor files name a later machine |
| A and B lose commits that C received in its last 0.2 s, and elect a primary without C | The primary sent those entries to C alone, and died before its own sync | C's disk has the entries and no mark that they committed, and Raft requires it to drop them. Only a second sync before each confirmation would make the disks differ |
| A log's last write is damaged after a power cut | The cut tore that write, so nothing was confirmed | The same bytes. A later write would tell them apart, but is then the last one itself |
| A second machine takes the number of a voter that is cut off | That voter is dead, and was rebuilt | The others hear an empty voter, and silence |
| A node's memory is corrupted | It is sound | A checksum says nothing until another's arrives. Waiting for that before each frame would add a round trip to every commit. A row that rots unread changes no message at all, so only reading all memory again could find it |
| Two clocks are wrong together | The third is wrong by as much the other way | All differences between the clocks are the same |
| A client looks up a request of an erased history | The request is still on its way | The world has no record of either |
| An empty world replaces another | It is the first | Its disks were empty, and the small ID names no world |
| A log or backup of 0.1.0 lacks its end | It ended there | The same files |

These are not in that table, and follow the same pattern.

| The harmful run | The harmless run |
| --- | --- |
| Two copies of a sole voter's directory both run | Each is the only one, on a machine that was moved. Neither knows the other's address |
| Snapshots with the voters' memory are resumed, and nobody who saw a later commit calls | The machines were paused at that moment |
| A backup is restored where the old voters, which still run, do not reach | They are gone, or the restore is a rehearsal |
| A hypervisor stops all of a node's clocks, and a read comes before its next message from a peer | There was no pause |
| Two voters wait for a third after a power cut, and all disks are sound | Here the waiting run is the harmless one. Its twin has [one old disk](what-voters-cannot-tell.md#two-healthy-voters-stand-still) |

The rows on the last 0.2 s, the last write and corrupted memory are prices, and not impossibilities: more syncs or more waiting would narrow them.
