# A job's next pass ran before its chain of jobs had ended

Found by a model that tested [the order of calls and timers](../overdue-timers.md).

**How it showed.** A census whose `then` was a second job recorded 2,000 of 1,000 heroes.

**Cause.** Only the first `then` was tied to the timer.

**Fix.** A `then` that is a job hands that tie on to its own.

**Test.** `a_pass_waits_for_the_end_of_a_chain_of_jobs`.
