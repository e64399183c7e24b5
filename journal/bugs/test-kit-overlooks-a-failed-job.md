# The test kit overlooked a failed job

Found by a model that patched a game as a studio would.

**How it showed.** A job returned an error, the game cancelled its timer, and the test passed.

**Cause.** The kit counted the rows of `$failures` at the test's end.

**Fix.** The writer counts failures as they happen.

**Test.** `a_job_that_has_failed_fails_the_test_though_its_timer_is_cancelled`.
