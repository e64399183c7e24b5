# A transaction measures its own memory

Nothing may be logged that a voter lacks the room to apply, and the primary must not run out while it finds that out.

| Option | Result |
| --- | --- |
| Judge the world's size after the transaction | Too late: the primary has allocated by then. It remains as the second check, for the last eighth of the limit. |
| Count a module's declared sizes in the world's size | Only reasoned about. The 256 MiB that declared writes allow would fill the world of a small voter, stored modules included. |
| Note each write's growth, as a migration does | Only reasoned about. Every call would pay, and postponed indexing hides part of it. |
| Measure the whole world after each 8 KiB of writes | Chosen. Most calls pay one comparison for each write, and no kind of growth can be forgotten. |

The module's memory counts at its real size, which only the primary knows. Beyond its share it counts as part of the world, so a successor [can build the same data](bugs/failover-leaves-no-room-for-derived-data.md).

A transaction of the usual size is refused only for growth, so rows can be deleted in a full world.

**A wrong guess.** The first version took its ceiling from the world's size at the first measure. A call whose first 8 KiB crossed 7/8 of the limit could then take the whole reserve. It also kept a refused transaction's buffers, which the counting allocator showed.

**Not counted.** The program, the log's and links' buffers, the schema, and the writes of hooks, which have 20 ms and 256 KiB. An edge's memory still sets no limit.
