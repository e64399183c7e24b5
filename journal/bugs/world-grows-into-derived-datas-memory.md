# The world grew into the memory of derived data

Found by a model that tested [the bound on a module's memory](failover-leaves-no-room-for-derived-data.md), which caused it.

**How it showed.** After a hand-over, a table grew before any player needed a map of 120 MiB. No voter could then build the map, so nobody logged in.

**Cause.** The world left the module only what its present instance held, and a new instance is empty. A publish had the same gap.

**Fix.** What each kind's last build took is one of the engine's counters, and the world leaves that much. A build is measured by the memory that it
wrote, since it may reuse what a call has freed. A module is asked for its kinds when it is loaded, so a publish that drops one frees its room.

Building all kinds at a takeover was only reasoned about: it would hold calls for data that nobody may need.

**Tests.** `a_new_primary_leaves_room_for_derived_data_that_it_has_not_built_yet`, `derived_data_that_shrinks_or_is_dropped_gives_its_room_back`,
`a_build_is_measured_without_what_calls_have_freed`.
