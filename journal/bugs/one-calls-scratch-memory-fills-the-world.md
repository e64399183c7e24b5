# One call's scratch memory fills the world

Found by a model that tested [the bound on a module's memory](failover-leaves-no-room-for-derived-data.md), which caused it. **It is still open.**

**How it shows.** On voters of 512 MiB, a report takes over 200 MiB and frees it. No table may grow afterwards, though the world is under half full.

**Cause.** A module may take its sum with the world to 33/32 of the limit, and the world is full from 32/32. An instance with derived data keeps what a committed call freed.

**Fixes considered, none built.** A lower ceiling for calls would refuse the refilling of statics after a failover. Starting the instance anew could rebuild all derived data after each such call.

**Test.** `tests/known-issues/writer-mends/one-calls-scratch-memory-fills-the-world`.
