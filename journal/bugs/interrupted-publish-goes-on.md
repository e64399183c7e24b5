# An interrupted publish took effect

Script: `interrupted-publish-goes-on`. Found by a model that tested the writer and game logic.

**How it showed.** During a backlog of timers, `worldkeep publish` was interrupted at 1%. The module was published 5.5 s later.

**Cause.** An administrator's publish may overtake the backlog, but the end of its session, which is how it is cancelled, had to wait.

**Mend.** The publisher's leaving overtakes too. Letting every administrator's leaving through was considered, and dropped: it would
overtake that administrator's own calls, which do wait.

**Test.** `a_publisher_who_leaves_during_a_backlog_cancels_the_publish` in `crates/writer/tests/all/outages.rs`.
