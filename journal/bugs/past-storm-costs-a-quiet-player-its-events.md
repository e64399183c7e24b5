# A storm of resumes never ended in a quiet world

Found by a model that tested the core. The last release has it too.

**How it showed.** 100 watchers failed to resume. Up to 30 s later, on an idle node, another player's link dropped for 100 ms, and it got a marked snapshot with none of the 9 events that it had missed.

**Cause.** All resumes share a budget, so that a storm of them cannot double the cost of committing. Only commits refilled it, and an idle node has none.

**Fix.** World time refills it too, by 100 rows a millisecond, which is a tenth of what the peak's commits give. Always granting a tiny replay was only reasoned about: it would still lose a gap of a few seconds.

**Cost.** A lasting storm may take that much more of the thread; not timed. **Test.** `a_quiet_world_gets_over_a_storm_of_resumes`, in the views' tests.
