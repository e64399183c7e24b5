# A copy with a former voter's number never started

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** It exited with the claim that its number had a seat.

**Cause.** It judged each roster of the log as it replayed it, though a later one had overtaken that.

**Fix.** It judges the merged roster. That costs nothing.

**Test.** `a_copy_may_have_the_number_of_a_voter_that_the_log_still_names`.
