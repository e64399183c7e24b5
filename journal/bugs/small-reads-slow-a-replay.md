# Small reads made a replay slow

**How it showed.** Of 28,389 new seeds at 5655e407, seed 10017547 failed. Twenty seconds after the faults a voter was still applying its log, at entry 3,004 of 3,055. Nothing was lost.

**Cause.** Whoever needs an entry that is no longer in memory waits for one read of two entries' size, and then asks for the next. That run had entries of 64 bytes and no checkpoint.
So copying the log and then applying it each took over a thousand reads in a row.

**Mend.** A read now takes at least an eighth of a window. That is four times as much in that run, and twice as much with the default sizes. The eight reads that are kept then fill one window.

**Test.** It has none of its own, and any change of the code changes what that seed does.
