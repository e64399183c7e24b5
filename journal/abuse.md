# One abusive player

One client must not move the others' p99. Reads were paced for each connection, and what standing queries cost in a commit
was capped but not paced. Nothing had been measured, so `./bench abuse` came first.

It puts 1,100 players on the primary, who make 5,000 calls, 500 small queries and 100 reconnects a second. One more
identity misbehaves for 5 s, on one connection and on 1,000. The abuser is new each time, so its first burst is in every
figure. The machine is a 32-core AMD EPYC VM whose disk and caches were shared with builds, and a slow sync shows as a few
milliseconds in the calls of a single run.

## Results

The p99 of the others' calls, in ms; alone it is 1.3 to 1.7. *Before* is one run, and *after* the median of three, with the
worst in brackets. ∞ means that over 1% got no answer within 2 s of the end. A star marks that for the others' queries.

| Kind | Before: 1 | 1,000 | After: 1 | 1,000 |
| --- | --- | --- | --- | --- |
| `small-queries` | 1.3 | 3.8 | 1.6 (2.1) | 1.8 (2.8) |
| `large-queries` | 29 | 73\* | 6.1 (14) | 22 (23) |
| `scans` | 7.0 | 36\* | 1.6 (10) | 1.5 (7.4) |
| `sorts` | 333 | 504\* | 1.3 (1.6) | 2.1 (3.6) |
| `churn-of-keys` | 5.4 | 446\* | 1.5 (1.5) | 1.7 (2.1) |
| `churn-of-texts` | 1.2 | 7.4 | 1.6 (3.6) | 1.4 (5.5) |
| `everything` | 1.1 | 2.8 | 1.3 (1.6) | 1.4 (2.5) |
| `overlaps` | 1.4 | 140 | 1.4 (1.8) | 1.4 (1.5) |
| `logins` | 1.7 | 1.9 | 1.5 (1.8) | 1.6 (1.8) |
| `forms` | 2.0 | 12 | 1.5 (1.9) | 3.2 (3.7) |
| `followers` | 36 | 78\* | 6.3 (9.8) | 6.9 (7.5) |
| `rankings` | ∞ | ∞ | 1.7 (3.9) | 3.5 (16) |
| `wide-joins` | 6.3 | 341\* | 1.5 (2.1) | 1.7 (2.9) |
| `reconnects` | 5.2 | 1.9 | 1.4 (2.6) | 1.5 (1.9) |
| `not-reading` | 1.2 | 5.0 | 2.7 (3.0) | 1.9 (6.0) |
| `call-flood` | 2.9 | 37 | 2.2 (5.5) | 4.8 (5.5) |
| `slow-calls` | 35 | 53 | 42 (43) | 37 (42) |

With 1,000 connections, `small-queries`, `churn-of-texts`, `logins` and `reconnects` hardly moved calls before, but took the
queries' p99 from 0.7 ms to between 9 and 600. It is now 1.1 at most. `followers` was measured before with ten views, not four.

What remains:

- **Followers** spend two reserves at once, on a snapshot and on moves, and a row of a move takes about 100 ns where it counts
  for 50. That is some 55 ms of holds at the start, against the 50 that are 1% of a case; the player is then barred.
- **A large result** holds the node for 50 to 75 ms once, where its rows count for 18. It is copied four times into memory
  that the process has never touched, which [can take 5 ms for every 2 MiB](views.md#long-pauses).
  Timed in a run with warm memory, the read took 18 to 19 ms and no copy took 2. With 1,000 connections, each waiting read is
  also tried for 1 ms, which took 2 on a busy machine.
- **A flood of calls** still queues one call for each connection ahead of the others'.

## A share is not enough

5% of the thread in pieces of 20 ms is 5% of all actions waiting up to 20 ms, which is their p99. So a hold has two parts.
Its first millisecond comes out of a 5% share. The rest comes out of a reserve that fills at 0.2%, under the percentile.

A read's length is not known beforehand. A player without reserve has its reads tried with a budget of 1 ms, and only those
that fail wait. So one heavy report does not hold up a shop's small queries or new sessions.

Each read is still done whole. Cutting it into slices was only reasoned about: the store has no cursor that survives a
commit, and a change of queries would need its rows brought up to date at the end. Instead, the limit came down:

| A player's read may take | Its rows | Longest hold by a sort | p99 beside `overlaps/1` |
| --- | --- | --- | --- |
| 1,000,000 rows, a sorted row counting as one | 500,000 | 358 ms | 2.5 and 7.5 ms, with few of its queries in place |
| 1,000,000 rows, each step weighed | 500,000 | 36 to 52 ms | 7 to 44 ms |
| 400,000 (kept) | 300,000 | 16 to 26 ms | 1.4 to 1.8 ms, with its ranges narrowed to fit |

Work is counted, not timed, so that tests and the simulator pace alike, and a thread that loses its CPU costs no player
anything. `cargo bench -p worldkeep-views -- weights` checks the counts on the costliest requests that I could write. Where
50 ns is assumed, a row takes 6 to 120, the most in a range whose rows lie all over memory.

## Slow calls

The second queue and the hashed accounts below have since given way to [shares](shares.md), and the reserve begins at 5 ms.

The table's `slow-calls` row is from before the writer had a reserve. It gave a contended identity a tenth of its time, in pieces of 20 ms.

These runs shared the machine with builds, so compare each with its own *alone*. The first two ran side by side, before the last
change under [wrong guesses](#wrong-guesses). Each cell has 1 connection, then 1,000.

| Run | Alone | `slow-calls` | `middling-calls` | `call-flood` | `large-queries` | `followers` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3.8 | 46, 38 | 27, 23 | 5.3, 9.9 | | |
| After | 3.4 | 3.8, 5.5 | 3.0, 5.8 | 5.7, 8.6 | | |
| Before | 3.8 | 38, 48 | 23, 24 | 6.5, 14 | | |
| After | 17 | 12, 10 | 5.5, 7.7 | 8.7, 14 | 12, 8.4 | 12, 8.6 |
| After | 7.7 | 6.7, 2.9 | 2.8, 3.5 | 3.4, 7.7 | 11, 7.2 | 50, 17 |
| After | 2.6 | 2.8, 3.9 | 2.3, 2.4 | 2.7, 4.6 | 1.7, 6.6 | 6.3, 2.9 |

The longest wait is still 46 to 52 ms: a new abuser's first two calls. `./bench writer` in WebAssembly made 993,000 to 1,010,000
calls a second before and 964,000 to 1,032,000 after, in four pairs of runs; natively, the median fell by 0.6%.

- A reserve that filled at 0.2% would refuse a player whose calls take 3 ms twice a second. It fills at 0.25%, and only the
  calls that drew on it are refused, so a player who finds one slow call can still walk.
- A reserve alone is avoided by asking for just under 2 ms, 256 times in a row: that is `middling-calls`. Hence the second queue.
  It keeps no list of its streams. Any request that is out of turn goes there while it is not empty, and is dropped later if it was a repeat.
- Calls are timed, not counted, so the reserve needs the thread's CPU clock. Reading it is a system call. It is read once a
  millisecond at most, and after a call that seemed long.
- Reserves are kept by identity, not in the 65,536 hashed accounts: a stranger who shared one would be refused for seconds.

## Standing queries

A commit cannot wait, so a player who runs out is disconnected. The difficulty is knowing who pays, since most commits never
read a topic. Every step counts down one number, and about every 1,024 rows of work the step that reaches zero looks up its
topic's holder and bills it for them all. A topic knows whether all its holders are one player from two counters.

What several players share is not billed, so two identities can together do what one cannot. Dividing it among the
holders would need a list of them on every topic, and a leaderboard that everyone watches would then end everyone at once.

All joins in a commit shared one budget, so one player's wide join made every watcher of any join take a snapshot. A player's
own joins now have their own. Reading that code also showed a wrong answer: a view that *left* a join in the commit that
exhausted the budget was not evicted, and kept 985 of 1,000 rows that it should have lost.

## Connections and calls

A limit on all of an identity's connections was rejected by reasoning: HTTP keeps up to 4,096 idle sessions for a back end.
Only those with subscriptions multiply the work of a commit, so only they are limited. Calls share one window instead.

Five runs of `./bench http` with 64 callers made 57,000 to 67,000 calls and 75,000 to 110,000 queries a second. Before players
were paced it made about 65,000 and 120,000; those runs were not taken in turn with these.

With all 64 of `./bench http`'s callers on one identity, calls were as fast as on 64 (38,000 and 34,000 a second, on a busy
machine). Queries fell from 78,000 to 14,300 and look-ups from 95,000 to 18,400, which is the 5% share.

## Wrong guesses

- The first weights ended an honest viewer in the views' own benchmark: the only one whose range had an open end, and so a
  form of its own. Routing now counts for less, and the share grows by at least 8 rows for each row written.
- The benchmark's units drifted by one step in each case, so the wide join soon joined nothing and looked cured. Counting what
  the abuser itself received showed that, and two more kinds that were refused before they could do harm.
- The share for written rows was credited when a commit began, and a share cannot be saved up, so the commit itself could
  not spend it. Commits of 6,000 rows ended a player who only watched them.
- A snapshot that had to be brief was charged for its bytes only at the end, out of the reserve that it lacked. With 400 rows of
  30 kB, each try pushed the next one further away.
- The second queue first took anyone who was 2 ms ahead. One pause of the writer did that to whichever player met it, and
  `./bench writer`, whose script relies on the order of calls, failed in one run of two. A call now adds 2 ms at most, and the bar is 3.
