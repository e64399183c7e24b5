# A Bevy save kept a purchase that was recorded

Found by a model that tested the mends of the SDKs.

**How it showed.** One system read outcomes with `any`, the next recorded all, and a third saved. After a restart, 12 of 30 players were told of recorded purchases again.

**Cause.** [An earlier fix](bevy-parallel-reader-loses-a-purchase.md) keeps a reader's place for each thread. The saving system inherited that of the reader which had stopped early.

**Fix.** The client alone cannot mend it. In both bugs one thread reads the first outcome, another reads all, and the first saves. They differ only in whether a system ended before that save.
So the plugin now says where readers end. When a schedule is built, it wraps each system that can read `CallFinished`, and that system's place ends with its run.

Ordering all readers, with one place for them all, was rejected: a schedule that the plugin missed would lose purchases. Now it only repeats them.

**Still open.** A place still outlives a run condition, an observer, a one-shot or exclusive system, and a system whose schedule was built before the plugin saw it. Bevy gives no safe way to wrap a condition.
`a_run_condition_that_stops_reading_early_changes_no_save` is expected to fail.

**Cost.** Bevy's `Stepping` no longer finds a wrapped system by its type. A system that records only some of a frame's outcomes must still make the save itself, as the manual says.
On a single thread, a later system's save used to be right for it too.

**Test.** `a_save_goes_by_how_far_its_own_system_has_read` fails without the fix.
