# Import took a span of hours for a time

**Found by** a model that tested the operator's tools.

**How it showed.** `2027-01-31 09:00-11:00` was stored as 20:00 UTC, even with `--time-zone UTC`.

**Cause.** It is also a valid time in a zone that exists, so the check of offsets passed it.

**Fix.** A time after a space with a negative offset is refused if it has no seconds, or if the offset has needless ones. Programs write a `T` or seconds, so their files pass. Comparing the two hours would have missed `22:00-02:00`.
`--since` and `--until` still take the form for one time, as their help asks for.

**Cost.** A real `2027-01-31 09:00-05:00` must be written with a `T`.

**Test.** `a_span_of_hours_is_refused_and_what_programs_write_is_not`.
