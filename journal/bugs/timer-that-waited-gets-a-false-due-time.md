# A timer that had waited was told a false due time

**Found by** a model that tested the core at its limits.

**How it showed.** 10,000 timers fell due in a nearly full world. Those that had no room in `$runs` were told a due time seconds later than their own, and stored it.

**Cause.** Such a timer was moved on by a second at each try. One that had failed and had no room in `$failures` was moved on by a minute, with the same result.

| Option | Result |
| --- | --- |
| Keep the first due time in the row | Only reasoned about. The row would grow just when there is no memory, and it needs a new format. |
| Let each rest in the primary's memory, as timers that catch up do | Only reasoned about. That is about 100 uncounted bytes for each of perhaps a million. |
| Leave them behind the cursor, and go over that stretch once a second | Chosen. Nothing is kept for each, and a try no longer writes a record. |

A failed one does rest on its own, since it must wait for a minute.

**Cost.** A new primary tries each of them once before any call runs, the failed ones included.

**Test.** `a_timer_is_told_its_own_due_time_whatever_it_has_waited_for` in the writer's `true_time.rs`.
