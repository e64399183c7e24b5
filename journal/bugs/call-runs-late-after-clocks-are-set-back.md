# A call ran late after clocks were set back

**Found by** a model that recorded clients under faults.

**How it showed.** After the voters' clocks were set back by 2 s, steps committed 800 to 900 ms after their expiry.

**Cause.** World time then runs an eighth slower until it is right. The SDKs allow it a drift of 1/5000, and ask for it every 10 s.

| Option | Outcome |
| --- | --- |
| Slow down by no more than the SDKs allow | Reasoned only. An hour's lead would last for 200 days, and [one slewed clock](one-slewed-clock-fires-timers-early.md) would gain again. |
| Let the SDKs allow an eighth | Reasoned only. Every client would have to ping more than once a second, and shipped ones gain nothing. |
| The node takes off what world time has lost against its own steady clock | Reasoned only. One node whose clock is being slewed would refuse all its players' steps. |
| The same, but no more than the log's lead over the voters' clocks explains | Chosen. |

**Fix.** A node remembers the time that it last told each client. It takes off each expiry what the world has lost since then, and what it will lose until the expiry.
That happens before the call is passed on, so logs replay as before.

**Cost.** 64 bytes for each connection. In a world that has never run slow, one comparison for each expiring call.

**What that left.** A call of 39af10a5 does not say which `Pong` it goes by, so the node assumes the last that it has sent. That is wrong if the `Ping` or the Hello was itself held up: calls behind it were made
earlier, and the client may keep its old bounds until its next exchange. A call that is then held up can run late by what the world lost between two exchanges. To assume the older `Pong`
would refuse sound steps after every `Ping`. [Later SDKs name their reading](../call-versions-and-clock-readings.md).

**In a quiet world** steps were refused at once, as a model that tested this mend found. A node took an eighth off all the time since the last commit. It now counts from
where the voters' clocks stood, if they go back by over 250 ms. `a_call_expires_on_time_if_clocks_are_set_back_in_a_quiet_world` shows it.

**Tests.** `a_call_expires_on_time_after_the_voters_clocks_are_set_back`, with random leads and delays, and `a_nodes_fast_steady_clock_expires_no_call`.
`a_call_that_crosses_a_pong_goes_by_the_one_before` failed until calls named their readings.
