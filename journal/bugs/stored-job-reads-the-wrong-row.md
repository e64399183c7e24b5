# A stored job's own scan got the wrong row

Found by a model that tested what the project admitted.

**How it showed.** A job that afed090d had built asked for the first row past `None`, and got another row with `None`. The pass skipped that row, and `cx.find` of `None` panicked.

**Cause.** That scan has the same bytes as the one in the job's loop, and `find` the same as `filter`.

**Fix.** The module's next request shows which it was, so a wrong answer restarts the call with the same seed (`job_walk/doubts.rs`). Such a job then visits one row with `None` in each step. Keeping one `None` at most under such a module was only reasoned about: worlds of a7d56ffb may hold several already. A call that needs over 128 restarts still fails, and says to rebuild.

**Test.** `a_stored_jobs_own_requests_for_none_are_told_from_those_with_the_same_bytes`.
