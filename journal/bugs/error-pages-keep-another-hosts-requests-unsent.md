# One host's error pages kept another's requests unsent

**Found by** a model that tested the connectors.

**How it showed.** While a service answered 400 requests with pages of 240 KB, 17 to 19 of 20 requests to a healthy one timed out before they had left.

**Cause.** The search for escaped secrets made up to 40 passes over each page, on the one thread that sends.

**Fix.** Other attempts now go on between its passes. It takes one answer at a time for each host, and copies the text between escapes whole.

**What failed.** The first mend gave each host's search a thread. A model that tested it found that no allowance counted those: ten hosts that answered at once
stopped voters under `ulimit -v` (`answers-of-many-hosts-kill-voters-under-ulimit`).

**Tests.** `the_search_for_secrets_does_not_hold_the_thread_that_sends`, and through the whole sender `an_attempt_gives_way_while_its_answer_is_searched`.
