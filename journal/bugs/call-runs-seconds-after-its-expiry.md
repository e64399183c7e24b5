# A call ran seconds after its expiry

Found by a model that tested what the project admitted.

**How it showed.** A step that expired after 300 ms committed after 2.6 s, once derived data had been built for it. Long timers in a backlog did the same.

**Cause.** The expiry was compared with the time at the start of the slice, and not again when a call restarted.

**Fix.** The time that the slice has taken is added. A restarted call is judged once more after it has run, since the build is part of that run, and is undone if it is late.

**Test.** `a_call_expires_while_derived_data_is_built_or_a_long_timer_runs`.
