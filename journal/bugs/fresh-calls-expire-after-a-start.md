# Fresh calls expired when a clock was set back soon after a start

**Found by** a model that tested [the clock's eras](../clock-eras.md), which had brought it in.

**How it showed.** A voter started, players connected, and its clock went back by 3 s. Calls with 60 s to live were refused at once: 256 of them with the SDK of 0.4.0.

**Cause.** A node distrusted readings from around the era in which it had started, once the world had run slow at any later time. That included its own readings, if they were older than a connection's last two.

**Mend.** The node decides that once, at its first Welcome, by whether the world has been ahead by then. It never distrusts a reading that lies among those of the same connection.
The simulator had not noticed, because it checked only that no call is late. It now also fails a call that expires without an expiry, or over 500 ms early while no clock has stepped.
That would still have missed this bug.

**Test.** `clocks_that_are_set_back_soon_after_a_nodes_start_expire_no_fresh_call`.
