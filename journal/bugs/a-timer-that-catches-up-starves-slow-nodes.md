# A timer that caught up starved slow players and edges

**How it showed.** Of 100,000 new simulator seeds, 6900051008 and 6000131063 missed the 20 s for recovery, as [a dozen earlier ones](rare-seeds-traced.md) had.
A sole voter's clock had jumped a year ahead, and a timer with `Missed::CatchUp` then committed about 1,000 ticks a second for the rest of the run.
In one seed a player was dropped for lagging again and again. In the other, an edge found each checkpoint pruned before it had copied it.

**Cause.** Missed ticks ran as fast as the writer and the disks allowed. A long outage does the same for a shorter time.

| Option | Verdict |
| --- | --- |
| The writer waits for nodes that do not serve yet | One slow newcomer would hold up every player, and it would not help a slow client. |
| Skip ticks beyond some number | It breaks the one promise of `CatchUp`. |
| Rest for an eighth of the period after each missed tick | A timer of 10 µs could never catch up, since waking takes longer than its period. An hourly one would take 7 minutes for each tick. |
| Rest 20 ms for each 160 ms of missed time, or before each tick if those are further apart, while it owes over 100 ticks and is a second behind | Built first. It also slowed timers that were late only for a pause after failures or for overload, which four tests showed. |
| The same, from two minutes on | Shipped first, in b078dee9. A model that tested it saw players' calls pass an upkeep timer for over 10 s after an outage of ten minutes, where they had for milliseconds. After a day it would have been half an hour. |
| The same, but at full speed for the first 2 s of each minute | Chosen. Ordinary outages are made up for in the first sprint, as before, and a slow node has 58 s to recover from each. |

**Cost.** Ticks that need more than 2 s of the writer take up to thirty times as long as they did. Thousands of such timers can still keep the writer busy.

**Tests.** `a_timer_that_owes_many_ticks_sprints_and_then_keeps_a_steady_pace` and `the_ticks_of_a_long_outage_run_at_once_if_a_sprint_is_enough_for_them`.
