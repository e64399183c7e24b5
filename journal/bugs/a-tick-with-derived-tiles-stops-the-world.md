# A tick that used derived data by key stopped the world after a failover

**Found by** a model that tested the core at its limits.

**How it showed.** A tick of 0.3 s used 250 tiles, as the guide shows. After the primary was killed, no call committed in 152 s, and the lead was handed over ten times.

**Cause.** A call starts again for each value that it lacks, and only the number of starts was bounded. A new primary has no values, so the tick took 36 s in one turn of the writer. Its watchdog gave up the lead after 10 s, and the next primary began from nothing.

**Fix.** The time is bounded too. Once a call has waited 4 s of CPU time, or has lost 2 s in runs that were stopped, it builds the rest on its own time. If it then fails, what it has waited for is kept, so the next try gets further. The pause after such a failure had allowed 5 s for each build, and now follows the same bound.

Letting other calls run between the starts would hold the writer for less, but calls, hooks, ticks and steps would each need a way to be put back. It was not built.

**Cost.** A call that needs over 4 s of builds can now fail at its deadline a few times, where it used to succeed if it ended within the watchdog's 10 s.

**Test.** `a_long_call_that_lacks_many_values_does_not_start_again_for_each` in `engine/logic`.
