# A promoted world was erased after a read error

**Found by** a model that tested the voters on real processes. [The first mend](read-error-hides-a-promotion.md) left it open, as the one known loss of confirmed calls.

**How it showed.** The only voter of a promoted world could read neither its log nor a checkpoint of that world at one start, and the old voters reached it. It took itself for their copy, copied their world, and pruned its own files as damaged.

**Cause.** Only the contents of files said which world a disk holds. Unread, it looked like an empty disk, or one of the earlier world. The same held without a promotion: a node that could read nothing took any world that its settings led it to, such as a restored one.

| Option, each only reasoned about but the last | Verdict |
| --- | --- |
| A disk that could not read its end copies nothing | No node with a bad sector would repair itself. |
| The new world waits for its first checkpoint | It lengthens the outage, and that checkpoint may be unreadable too. |
| A disk that shows no world takes none | It misses the start that reads a checkpoint of the earlier world, and ends the repair of a disk whose files are all bad. |
| Put the world's ID in a file's name | Chosen. A listing reads no file, and a start without a listing fails anyway. |

**Fix.** Every node with a disk keeps [that mark](../../docs/internals/log-format.md#the-worlds-mark), and takes part in no other world while its files cannot be read. The file also holds the roster, so a voter that has lost only its log still stops the old voters.
A disk of 0.4.0 gets its mark at its first start. If that start can read nothing, it takes no world at all.

**Cost.** One small file, which 0.4.0 ignores, and two more syncs when a node joins a world. A copy that can read nothing no longer joins a world that was promoted meanwhile, until it is restarted or emptied.

**Tests.** `a_promoted_voter_keeps_its_world_whichever_files_it_cannot_read` tries every set of files. With it are `a_disk_of_an_earlier_release_that_can_read_nothing_takes_no_world` and the two tests that were expected to fail, in `engine/cluster/tests/all/promotion.rs`.
