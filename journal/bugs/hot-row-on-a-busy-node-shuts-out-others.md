# Thinning a crowd stalled a busy node

Script: `hot-row-on-a-busy-node-shuts-out-others`, found by a model that tested a whole world under load. It follows [hot-row-stalls-its-node](hot-row-stalls-its-node.md).

**How it showed.** 8,000 players on an edge watched a row that changed 10,000 times a second. The edge had one session thread, and shared two cores with two
busy processes. The watchers were closed, as documented. But ten players who did not watch the row were dropped too, or waited up to 22 s.

**Causes**, from a trace of the backlog in each period:

1. As first guessed, a closed watcher stayed in `Fanout` until its removal came through the backlog. Each row still visited all 8,000, and was charged for them.
   With 130 watchers left, a turn read 9 transactions, so the backlog was read about as fast as it grew.
2. All the closed sockets were ended in one flush. That and their clients' return left the thread without heartbeats for 1.1 to 1.5 s.
3. They all came back at once. Their Welcomes were in the backlog, so each wave slowed it again, and was closed again.

**Fix.** Thinning takes every ended viewer off its topics at once, and the later removal tolerates that. The thinned sockets close 8 to a flush, which spreads
their return too. Who is closed, and when that is decided, has not changed.

**Numbers**, in single runs on a machine with a load of 45 to 75:

| Version | The others' slowest call | Times they were dropped | Watchers closed |
| --- | --- | --- | --- |
| before | 5.3 s | 0 | 31,578 |
| off their topics only | 7.7 s | 18 | 35,215 |
| and 32 sockets a flush, with the mistake below | 2.7 s | 7 | 9,840 |
| and 4 a flush, with the mistake below | 2.1 s | 0 | 8,114 |
| 8 a flush, without the mistake; two runs | 1.1 s, 1.5 s | 0 | 15,305; 13,220 |
| the same, and late heartbeats skip the pacer's queue | 1.0 s | 0 | 12,672 |

**Mistake.** A socket that closed later kept its place in the pacer's queue, and each such place used one of a flush's 96 frames. So nothing was written for
up to 1.5 s after a thinning. Now the place is given up at once.

**Cost.** A thinned watcher hears of it later, on such a node by some seconds. If that is over 1.5 s, its SDK gives the node up as silent, and does not see `Lagging`.
Until then a full socket keeps its one frame, which the shard no longer counts.

**Left open.** With watchers on datagrams, the other players were still dropped in two runs at a load of 100 to 110, and not in one at 87. Their calls took 3 s at most.
I did not trace those drops. One way to them is known: a heartbeat waits in the pacer's queue behind a frame for each watcher, which takes over 1.5 s if the thread writes
under about 5,000 frames a second. Letting it skip the queue showed no clear gain at a lower load, and would put every idle client ahead of outcomes, so it was left out.
`a_starved_group_sends_a_bystanders_heartbeat_before_a_crowds_frames` shows that wait, and is expected to fail.

**Tests.** `subscribers_that_were_closed_do_not_slow_the_rest_of_the_backlog` (390 ms of simulated time, and 1,170 ms without the first part) and
`a_thinned_crowd_is_sent_away_a_few_at_a_time_and_the_rest_miss_nothing`. The first began with too mild a load, under which both versions took 501 ms.
`a_newcomer_in_the_slot_of_a_thinned_subscriber_stays_and_gets_the_row` guards the reuse of slots. No test covers the place in the pacer's queue.

A model that tested the mend ran the same storm for 45 to 50 s with watchers on WebSockets. Bystanders were still dropped in 2 runs of 3, with calls of up to 5 s. That was not traced. In two runs of 12 s nobody was dropped, against 20 and 30 before.
