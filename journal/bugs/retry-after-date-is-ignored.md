# `Retry-After` was ignored as a date

Script: `retry-after-date-is-ignored`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** Told to wait 20 s, the node tried again after 1, 3, 7 and 15 s.

**Cause.** Only a number was parsed.

**Fix.** A date is parsed too. It is compared with the response's `Date` if there is one, so the two clocks need not agree.

**Cost.** None.

**Tests.** `retry_after_is_honoured_in_both_forms`.
