# One large tick took the world past its memory limit

Found by a model that tested transactions, timers and migrations.

**How it showed.** In a world at 85% of its limit, a timer with `writes_mib = 8` inserted 300,000 indexed rows. All three voters ran out of memory, and again after each restart.

**Cause.** Growth was judged only in a world that was short of room already, and only after the transaction had made it.

**Fix.** [A transaction measures itself as it writes.](../transaction-memory.md) The timer now waits.

**Tests.** The load `LargeTicks` in `engine/writer/tests/held_memory` held 61 MiB under a limit of 24 before. Also `a_large_tick_waits_until_every_voter_has_room_for_it`.
