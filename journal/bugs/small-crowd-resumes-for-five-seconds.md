# A small crowd took five seconds to resume

**Found by** a model that tested the system under stress at a7d56ffb.

**How it showed.** 200 players beside ticks of 2,500 rows were live 7.3 s after their node was paused.

**Cause.** Each resume tried every row of every missed tick. Resumes gave way to snapshots only once 256 waited.

**Fix.** That of [the wave of logins](login-wave-beside-events-never-clears.md). Also, a resume gives way once it has cost two snapshots, and all that have begun would take a quarter of a second at that rate. The script now takes 2.0 s.

**Cost.** In a crowd, a client whose query on a ticking table has no equality gets a snapshot sooner than before.

**Test.** `a_resume_passes_only_its_own_rows_of_each_tick` and the test after it, in `engine/views`.
