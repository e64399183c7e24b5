# A call was refused for outcomes that it acknowledged

Script: `acknowledged-outcomes-refuse-a-call`. Found by a model that tested the core.

**How it showed.** A player read 33 pages of 16,000 bytes at once and got them all. The next call was refused as `OverBudget`, in 10 of 10 rounds.

**Cause.** The writer measured the stream's kept outcomes before it applied the request's own `acknowledged`.

**Fix.** It measures what is left after that. Both the limit of 512 KiB and the limit on replies in a full world use this one figure.

**Cost.** A call that acknowledges only some of the kept outcomes reads the length of each of those once more. It was not timed.

**Test.** `outcomes_that_a_call_acknowledges_do_not_count_against_it`.
