# A dry run held calls for timers that did not change

Script: `dry-run-holds-calls-for-other-timers`. Found by a model that tested the core.

**How it showed.** Beside 3,000,000 timers of one call, a publish or dry run that changed another call held all players for 253 to 331 ms.

**Cause.** The plan decoded every timer, in the order of due times, to find those of the changed call.

| Option | Result |
| --- | --- |
| An index of timers by call | Only reasoned about. Every timer would pay in memory and time, for the sake of a rare publish. |
| Read only each timer's call, in the order of memory | Chosen. |

**What is left.** The wait still grows with the number of timers, and the manual says so.

**Test.** None is timed, so only the script shows the gain. The migrations' tests show that the right timers are found.
