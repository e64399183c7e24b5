# A SIGTERM was lost in a restart

**Found by** a model that tested the operator's tools.

**How it showed.** A node that got the signal just as it ran its program again went on serving.

**Cause.** The handler stayed installed after the last wait for it, and the new program knew nothing of what it had caught.

**Fix.** The handler also sets a flag. Just before it runs the program, the node gives the signals their default action back, waits 10 ms for a handler that another thread may be in, and ends if the flag is set.

**Test.** `a_signal_that_comes_after_the_last_wait_is_not_lost_in_a_restart`.
