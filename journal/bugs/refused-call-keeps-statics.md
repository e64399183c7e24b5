# A call that was refused for memory left its changes in statics

Script: `refused-call-keeps-statics`. Found by a model that tested the writer and game logic.

**How it showed.** After five `memory_full` refusals, a static that is set only on success counted 305 rows of 300.

**Cause.** The host resets a module that passes one of its limits. This limit is judged by the writer, after the module has returned `Ok`, and the writer undid only the rows.

**The fix.** Calls, timers, job steps and both hooks are taken back by one function, which resets the module too. No other option was tried.

**Cost.** Each such refusal makes the next entry start a new instance, as a panic does. That was not timed.

**Test.** `whatever_is_refused_for_memory_leaves_nothing_in_statics` in `crates/writer/tests/all/memory.rs`.

**Since then.** A call that the game rejected kept its changes too. Both are now [undone](../statics.md), and no instance is reset.
