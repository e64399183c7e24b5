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
| The same, from two minutes on | Chosen. It needs no state, and all but long outages behave as before. |

**Cost.** A timer of one second that has missed a day now takes half an hour to catch up, where it took seconds. Thousands of such timers can still keep the writer busy.

**Test.** `a_timer_that_owes_many_ticks_catches_up_at_a_steady_pace`.
