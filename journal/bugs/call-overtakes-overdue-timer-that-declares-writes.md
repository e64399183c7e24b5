# A call overtook an overdue timer that declares its writes

Found by a model that tested transactions, timers and migrations.

**How it showed.** After one sync of 1.8 s, a player banked the gold that an overdue raid should have taken, if the raid had `writes_mib`.

**Cause.** A large repeating tick can itself fill the log for a second, each time. To spare calls that, the backlog after such a wait left out every timer whose call declared writes.

**Fix.** It leaves out only a repeating timer whose last tick did write over 256 KiB. One-shot timers [go by their due times](../overdue-timers.md).

**Test.** `after_a_wait_for_the_log_no_call_overtakes_a_timer_that_declares_its_writes`. The simulator's timers now declare their writes too, but 400 seeds did not show this bug.
