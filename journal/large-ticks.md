# Large ticks, and ticks that fail

**Problem.** A model that built an action game could move 12,000 monsters in a tick, and not 13,000. Twenty timers did the work, but then no tick was atomic. And one panic
froze all monsters for a second.

## Size

A row counted whole, though the log and the clients get only the columns that differ. It now counts as its operation does, and never for more than before. That alone would let 256 KiB of changes touch
gigabytes of wide rows, which the undo and each node's history keep whole. So whole rows have a second limit, of four times as much and at least 4 MiB.

The ceiling of 8 MiB is half of what may wait for one client in a burst. The log, the feed and backups already took a migration's pieces, and needed no change. A test now follows 8 MiB through
real nodes, a client, a backup and a failover.

`end_sessions` told a publish from a call by its larger limit, and would have failed in every large tick. That was found by reading.

## Time

The writer took any work of over 20 ms for a standstill: it charged 20 ms, and after a second it let overdue timers go first. In a simulated run, a tick of 300 ms with a period of 100 ms then left players 7% of the
time. Such a call is now charged in full and is no outage, and a timer that outlasts its period rests for as long as it ran. Players then get half. The rest is needed because callers wait for their outcomes, so
their queue is soon empty; the charge alone was not measured.

One run of `./bench ticks`, with three voters, an edge and 1,001 clients on 12 cores of a busy machine. The period is 100 ms, and times are p50 in ms.

| Monsters | Ticks a second | From a tick's start to a player | A player's call |
| --- | --- | --- | --- |
| 1,000 | 9.9 | 13 | 6 |
| 20,000 | 9.9 | 54 | 15 |
| 100,000 | 3.8 | 302 | 255 |

At first the client that watches every monster shared one thread with the other thousand, and at 100,000 a client was closed as lagging. With a thread for that one, none was.

After the writer's speed work, five runs with 100,000 monsters made 9.2, 8.7, 7.8, 6.0 and 4.9 ticks a second, on cores that others were using too. A player's longest gap between ticks was 257 to 731 ms, and no player was dropped.
The client that caches every monster now falls behind, and was closed as lagging in four of them. In a profile its thread was 85% busy, mostly copying and applying rows.
The benchmark used to fail at that, and now reports it.

## Failures

| Option | Result |
| --- | --- |
| No pause | [Tried earlier](bugs/failed-tick-drops-the-ticks-that-are-owed.md): an endless loop holds all players at every tick. |
| An allowance of failed time for each call | Only reasoned about. A thousand timers that each fail once would use it up. |
| Pauses that grow with each timer's failures in a row | Chosen. |

The first version gave a timer no rest at all after its first failure. It then stayed among the healthy timers, and beside 3,000 such, a healthy one ran 0 of its 500 ticks. Now it gets a rest that ends at its
next tick. That delays nothing, but makes it stand back.

## Clients

With 100,000 rows on a starved machine, the Rust and C# conformance adapters were closed as lagging; by reading, they spent over 3 s on one transaction while the next waited. A client with more than 1 MiB waiting
had those 3 s, and any other 30. So one large tick was enough to cost a client its patience. Towards that bound it now counts as an ordinary one. The 16 MiB still count all bytes.
All three SDKs then passed with 100,000 rows, though on a less loaded machine. The committed scenario has 25,000, to stay far from its deadline in a debug build.

One tick of 8 MB reached 24 watchers of all its rows, on links down to 4 Mbit/s, and none was dropped. Three in a row passed the 16 MiB for those at 20 and 100 Mbit/s, who were closed and came back.
