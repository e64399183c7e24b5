# A request was repeated after its time

Script: `request-is-repeated-after-its-time`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** Of 2,000 requests with `retry_for` 5 s, 256 were sent again late, the last after 35 s.

**Cause.** The deadline was tested when a retry was planned, and not when it got a place.

**Fix.** It is tested when the retry gets a place, and again as it leaves. The last retry is planned for the deadline itself, so it has 2 s of slack. A first attempt is always made.
An overdue retry ends with the previous result. 100,000 error pages would fill the world, so at first only the status was stored. The simulator's fixed seeds then failed:
its game checks the body, and got a response that no service had sent. Now a response of up to 1 KiB is kept whole while the world has room.

**Cost.** Those responses take memory. For any other, the call gets an error that names the status.

**Tests.** `in_a_backlog_each_request_is_sent_once_and_none_again_after_its_time`.
