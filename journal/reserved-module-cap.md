# A module with derived data reserves its cap

A new instance is small until a call needs its derived data, so the world must leave room for data that does not exist yet. Version 0.3.0 measured each
build and kept that much. Four scripts showed the measure too low, which shut all players out, or too high, which stopped all growth.
[Two attempts at measuring better](bugs/measuring-rebuilds-other-derived-data.md) had made things worse.

I first wrote `engine/writer/tests/all/random_builds.rs`, which resizes and builds two nested kinds in real WebAssembly, between logins, publishes, failovers and a table that
grows until it is refused. On the old code a login failed at step 41 of the first seed. That run had the cap of 256 MiB, since none could be declared yet.

| Option | Verdict |
| --- | --- |
| Measure builds | It depends on the order of builds and on what the allocator reuses, which the host cannot see. |
| Reserve every module's cap | Small voters would lose up to 192 MiB for games that only have a large tick, which can wait for memory. |
| **Reserve the cap of a module with derived data** | It costs voters of 512 MiB up to 192 MiB, those of 1 to 4 GiB 128 MiB, and those of 8 GiB nothing. `memory_mib` lowers that. |

## An upgraded world may have no room

Counting the cap at once would make a nearly full world full, and refuse every login that adds a row. A rule without state, such as "ignore a cap that does not fit", still
does so for a world that the cap takes just past its limit. So the world has two counters. Large tables leave room for the *wanted* cap, and all growth for the *secured* one.
The writer secures a cap once it fits below 15/16 of the limit, and a lowered limit makes it try again. The secured figure is in the counter that held the measured
room, so an upgraded world keeps that meanwhile. Records carry their counters' changes, so old logs replay as they did.

## The undo copy comes on top

A build that reuses freed memory makes the host copy it, which can double the instance. Reserving twice the cap would take all of a small voter. Starting anew loses the
other kinds, so one call that needs two could fail for ever. A build that has no room for its copy now goes on without one, and its instance is dropped if it then fails.

A tight cap makes fragmentation likelier, so a rebuild that passes the cap gets one try in a new instance, as one that lacked room already did.

The test for whether an instance has freed much used the measured sizes too. It now asks the allocator for half of the instance, or half of the last large undo copy.
