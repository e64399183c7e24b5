# A migrate hook took the world past what the voters could hold

Script: `hook-passes-memory-limit`. Found by a model that tested the writer and game logic.

**How it showed.** Voters of 1 GiB, whose world may take 512 MiB. A hook filled a new table with a million rows and six ordered indexes. The
publish committed, all three voters died as they applied it, and they died again at each start.

**Cause.** A hook's writes counted 256 bytes a row and 8 times their length, whatever indexes the table had. An ordered index takes 144 more.

| Option | Result |
| --- | --- |
| Look at the world's size after the hook | Only reasoned about. The primary has taken the memory by then. |
| Add the whole growth of the tables to the old figure | By arithmetic the script's control, which fits, would count 475 MB of 470 and be refused: the rows would count twice. |
| Ask the table what its indexes take, before and after each write, and add the most that they have grown | Chosen. The old figure still stands for the rows, their undo and their logged form. |

**The same mistake** was in two more places, found by reading. Rows that are rewritten at the moment of the publish were counted without their indexes, and
those are built in one piece, so each row is now priced as it is converted. And what the publish had taken before the hook was the net change of the world's size,
though the tables that it replaces stay until it is durable. The hook's own heap also stayed until the next call; it is now dropped before the second copy of the world grows.

**Cost.** A pass over one table's indexes for each write of a hook, and one test of a flag for a call's. A row of a rewritten table counts as if it were alone in
each of its hash indexes' groups, which is too much where many agree.

**Test.** `crates/writer/tests/held_memory.rs` runs a writer and a second copy of the world under a counting allocator, with a limit of 24 MiB.
Random hooks held 44 MiB before, and hold 16. It sees what is held between records, and not a peak inside one.
