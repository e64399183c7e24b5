# Clients that ignored their limit filled the feed with refusals

Admitted by the model that built [the limit](../call-limit.md), from single runs with bots of 0.1.0. A model that mended narrow links reproduced it in
the rig of `crates/sessions/tests/surges`, by taking every `CallLimit` out of the frames of nine players in ten.

There 3,000 players made eight times their usual calls for 6 s, with small records, on a feed with room for 6,760 commits a second. Clients that heed
their limit get about 7,000, and almost no calm player is refused after two seconds. With the others, commits fell to 314 a second and three quarters of the
calm players' calls were refused, until 2 s after the surge. A narrow disk gave 257 a second. With records of 400 bytes, or a narrow writer, commits held.

**Cause.** A node refuses each call that a limit has held for one to two seconds, and each refusal is a record. Those skip the writer's lines, and
nothing bounded them: 26,000 a second took the whole feed.

| Option | Verdict |
| --- | --- |
| One record that refuses a run of calls | Only reasoned about. It is the full cure, but changes the log, and nodes of the last release could not read it |
| Never refuse held calls | Measured earlier: results came 20 s late |
| Refuse them all, but pass the refusals on slowly | Only reasoned about. Each connection's calls would wait behind its refusals and grow too old, so none would run |
| So many refusals a second | Only reasoned about. A rate that is safe on a narrow feed is far too low on a wide one |
| So many on their way at once, and the other held calls go on waiting for their turn | Chosen. It slows down by itself where the way is narrow |

A session thread may have one such refusal on its way for every so many connections, and 64 at least. One seed each:

| Connections for each | Feed, small records: commits a second late in the surge | Longest p99 of a second there | The same with large records |
| --- | --- | --- | --- |
| No bound | 330 to 2,566 | 2.3 s | 2.0 s |
| 2 | 2,800 to 3,000 | 7.5 s | 5.3 s |
| 4 (kept) | 4,200 to 4,500 | 10.2 s | 6.7 s |
| 12 | 5,400 to 5,700 | 12.6 s | 7.9 s |

With 4, under 2% of calm calls are refused from the fourth second on, and none after the surge.

**Cost.** Those who ignore their limit wait longer for outcomes, and work off their calls for up to 9 s after such a surge, where it took 3 or 4. That
is so behind a narrow feed with large records too, where nobody else gains much. Behind a narrow writer nothing changed. No bots of 0.1.0 were run again.

**Not mended.** In the surge's second second there are still only 1,100 commits, while the writer refuses what was passed on before any limit.

**Test.** `clients_that_ignore_their_limit_leave_a_narrow_way_to_the_others`, which finds 281 commits in a second without the fix.
