# The console omitted a dead primary's failed calls

**Found by** a model that tested recovery.

**How it showed.** While a former primary was down, the console said that no call had failed "since the voters started".

**Cause.** Each voter counts only the calls that ended while it led, and the panel added up those that answered.

**Fix.** The panel names each voter that it has no answer from. The counts themselves are not replicated, since that would put a record in the log for each refusal, just when the writer has no time.

**Test.** `the_console_shows_a_voter_that_is_out_and_an_empty_seat`.
