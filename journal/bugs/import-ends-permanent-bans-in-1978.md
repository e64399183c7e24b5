# An import ended permanent bans in 1978

Script: `import-ends-permanent-bans-in-1978`, from a model that tested the operator's tools.

**How it showed.** The end of 9999, as `253402300799000` milliseconds or as `99991231235959`, was stored as microseconds.

**Cause.** The range of doubtful numbers reached only to about the year 2900 in those units.

**Fix.** It reaches past 9999.

**Cost.** An earlier version's export with a time from 1971 to mid-1979 may need `--origin export`. New exports mark such times.

**Test.** `a_far_year_in_another_unit_is_no_time_of_the_1970s`.
