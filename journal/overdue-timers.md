# When calls wait for timers

A player must not act before a one-shot timer that an outage has made a second overdue. An outage may be made of many short waits.

| Option | Result |
| --- | --- |
| Look for one long gap between slices | Misses short waits that add up. It remains for repeating timers. |
| Hold calls whenever a one-shot timer is a second past its due time | Built first. Twelve timers of 900 ms then left players 1% of ten seconds, which `a_long_step_is_no_outage_after_which_all_timers_go_first` forbids. Any large burst would freeze the game. |
| Count all time since the due time, less what the writer spent on work | Chosen. It needs no guess at what kept the writer waiting. |

Repeating timers are left out, and overdue one-shot timers go ahead of them. Otherwise timers that are too much for the disks would hold calls for good.
One-shot timers that set their own successors are repeating timers in all but name, so calls wait for three generations of them at most. That is counted [for each timer](bugs/one-chain-lets-calls-overtake-all-raids.md).
