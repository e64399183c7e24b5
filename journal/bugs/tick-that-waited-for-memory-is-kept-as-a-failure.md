# A tick that had waited for memory and then panicked was kept as a failure

A model that tested whole worlds saw it in the code. It was then shown in the writer's tests, and has no script.

**How it showed.** A `CatchUp` timer's tick waited in `$runs`, and panicked at its next try. It went to `$failures` with an id of its own, though the manual's table of errors says that
such a tick is used up. There it could push out a one-shot timer's failure, since a call keeps 1,000. A tick that missed its deadline there was tried again, as only one-shot timers and steps should be.

**Cause.** Whatever failed in `$runs` was taken for a one-shot timer or a pass.

**Mend.** The tick is used up and its timer rests, as if it had not waited. Making an exception in the manual was the other option. Then what becomes of a tick would depend on how many runs there are,
since one that finds no room in `$runs` was already used up.

**Test.** `a_tick_that_has_waited_for_memory_and_panics_is_used_up_as_any_other`, in the writer's `waiters.rs`.
