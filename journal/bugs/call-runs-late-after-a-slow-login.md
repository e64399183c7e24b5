# A call runs late after a slow login

**Found by** a model that tested [the mend of late calls](call-runs-late-after-clocks-are-set-back.md).

**How it showed.** The voters' clocks were set back by 2 s, and a reconnect then waited 0.9 s. Steps committed 650 ms after their expiry, as they did before that mend.

**Cause,** by reading. A slow Hello gives the SDK wide bounds on world time, so it keeps its older ones. The node corrects expiries as if it went by the Welcome.

**Fix.** [A call names the reading behind its expiry](../call-versions-and-clock-readings.md).

**Tests.** `a_call_after_a_slow_login_goes_by_the_last_connections_reading`, and `a_call_names_the_reading_that_gave_its_lower_bound_even_after_a_restart`.
