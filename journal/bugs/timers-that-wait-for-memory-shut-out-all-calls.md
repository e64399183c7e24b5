# Timers that waited for memory shut out all calls

**Found by** a model that tested the core at its limits.

**How it showed.** A nearly full world had a million one-shot timers that added a row each. After a hand-over no call ran again, not even the one that would have made room.

**Cause.** Calls wait for overdue timers. A timer that finds no memory is put off by a second, and then counted as a new overdue one. Once a round of them took two seconds, the backlog never ended. The rule against endless backlogs followed only timers with new ids.

**Fix.** An overdue one-shot timer that is still there after its turn holds calls no longer. That also covers one that is put off because `$failures` is full.

**Test.** `timers_that_keep_being_put_off_for_memory_hold_calls_for_only_one_round` in `engine/writer`.
