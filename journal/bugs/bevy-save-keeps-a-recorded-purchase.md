# A Bevy save kept a purchase that was recorded

Found by a model that tested the mends of the SDKs.

**How it showed.** One system read outcomes with `any`, the next recorded all, and a third saved. After a restart, 12 of 30 players were told of recorded purchases again.

**Cause.** [An earlier fix](bevy-parallel-reader-loses-a-purchase.md) keeps a reader's place for each thread. The saving system inherited that of the reader which had stopped early.

**First fix,** in 39af10a5. The client alone cannot mend it. In both bugs one thread reads the first outcome, another reads all, and the first saves. They differ only in whether a system ended before that save.
So the plugin now says where readers end. When a schedule is built, it wraps each system that can read `CallFinished`, and that system's place ends with its run.

Ordering all readers, with one place for them all, was rejected: a schedule that the plugin missed would lose purchases. Now it only repeats them.

**What that left.** A place still outlived a run condition, an observer, a one-shot or exclusive system, and a system whose schedule was built before the plugin saw it. Bevy gives no safe way to wrap a condition.
`a_run_condition_that_stops_reading_early_changes_no_save` was expected to fail.

It also kept Bevy's `Stepping` from finding a wrapped system.

**Second fix.** Only the game knows which of its readers records outcomes, so it now says so with `take()`, as in TypeScript. The wrapping and the places of threads are deleted.
A message no longer dereferences to its outcome. If it did, an existing game would compile, take nothing, and stall after 256 labelled calls.

**Test.** `each_purchase_is_recorded_once_after_a_crash_at_any_step` runs all 256 sequences of four systems on a real node, each behind a run condition that stops reading early, and then restarts from the save.
