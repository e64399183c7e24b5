# A stopped archive lacks confirmed commits

**Found by** a model that tested the archive.

**How it showed.** With a slow disk, 4 of 21 stops by SIGTERM ended with status 0 and lacked up to 18 confirmed commits. A restore to a time after them was called intact.

**Cause.** The signal made the command ask the voters again how far their logs reach. The answer to the earlier question was still waiting behind some batches, and all questions had the token 0.

**Fix.** `LogTail` numbers its questions, and passes over older answers. That also mends `backup --follow`.

**Cost.** None.

**Tests.** `the_answer_to_an_earlier_question_does_not_end_a_later_one`.

A model that checked records under faults later saw a SIGTERM during the start, and one passing error of S3, end the command with nothing stored. It now tries such a step for five seconds.
The test is `a_start_that_is_told_to_stop_outlasts_a_passing_error_but_no_outage`.
