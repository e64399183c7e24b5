# A stuck mail helper stopped all commits

Found by a model that ran `writer-stuck-in-a-publish-stays-primary` again. In one run of two, nothing committed for 120 s, and the primary did not hand over.

**Cause,** by reading. The script holds the first thread whose name begins with `writer`, which is now the writer's [mail helper](../wake-ups.md). A busy writer leaves its mail to that helper.
An idle one delivers all of it by itself, but only did so when it had new mail. During a publish it has none, since it waits for the very records that it left. It still answered the watchdog.

**Fix.** An idle thread delivers what is left in each turn. The watchdog gives it a turn every second. Watching the helper too would have cost a hand-over, where none is needed.

**Cost.** One more lock in each idle turn without mail.

**Left.** A thread that stays busy still relies on its helper. It soon falls idle when its mail stops. The script was not run again on real nodes with the fix.

**Test.** `an_idle_thread_delivers_what_a_stuck_helper_has_left`.
