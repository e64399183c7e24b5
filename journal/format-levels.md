# Upgrades that roll

**Problem.** The last two upgrades stopped every node, because a new primary wrote records that an old standby could not read. [Messages could already grow](node-protocol.md), but records, images and inputs could not, and
nothing said when a new form might be used. One field had been squeezed into another's byte for that reason. The options that lost were reasoned about, not built.

## Where the level lives

| Option | Verdict |
| --- | --- |
| Feature bits for each link | They say nothing of a node that is away, of a backup, or of a disk. One encoded batch goes to all links. |
| In the roster | It would reach every node and disk. But a change of roster holds calls and has rules of its own in the restart, and the writer and backups would not see it. |
| A kind of log entry | The gate could stop an old program exactly. Images and backups, which carry only records, would lose it. |
| A counter of the world, raised by a record | Chosen. The writer reads it in order with its records, and it is undone, imaged and backed up like any row. Old checksums stay as they are, since the first level is the counter's absence. |

A record alone is too late in two cases, so the level is repeated in two places. An old program that opens a newer directory would take a checkpoint that it cannot verify for damage, and the metadata now stops it first.
One with an empty disk would download such a checkpoint and blame its memory, and the header of every message now stops that. The header costs one byte.

## Who raises it

Raising it as soon as the last node has restarted would leave no time to go back, so an operator does it. The primary checks all machines that keep the log, and the edges through their reports, which already sum up the tree.

There is no option to pass over a node that is down. It would be safe, since such a node stops when it returns. But a voter that cannot return is a reason to keep the way back open.

The check has a race with a node that goes back, and no lock closes that. The simulator starts old programs before and after the raise, and they only stop.

## Testing with two programs

A second build of the workspace costs minutes in every run of the tests, and a Cargo feature would leak into the ordinary test build, which turns all of them on. So the program keeps its level as text, and the test edits a copy of it.
That tests the mechanism. Whether a later release really writes nothing new below its level can only be tested with that release.
