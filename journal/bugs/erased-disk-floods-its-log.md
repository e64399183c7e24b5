# A voter with a disk of an erased history flooded its log

Found by a model that followed the recovery guide on real voters.

**How it showed.** While it waited for an operator beside a busy world, the voter logged 234 errors in 10 s. They buried the one that says what to do.

**Cause.** A voter logged another history's entries whenever their range grew. That was meant for an edge of an erased history, whose log has ended. Here the other history is the live one.

**Fix.** It logs them only when the place at which the histories part is new. The status still has the whole range.

**Test.** `a_disk_of_the_erased_history_does_not_log_each_step_of_the_new_one`.
