# A request was given up at half of its time

Script: `request-is-given-up-at-half-time`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** With `retry_for` 30 s and an outage of 18 s, the game got the 503 after 15 s.

**Cause.** The request ended when the next doubled delay would pass its deadline.

**Fix.** The last delay is shortened to the time that is left, unless `Retry-After` forbids that.

**Cost.** One more attempt for a request that fails for good.

**Tests.** `the_last_attempt_comes_when_the_time_is_up_whatever_the_size_of_the_error_page`. The test kit's `attempts_come_ever_later_until_the_time_is_up` had required the early end.
