# Rare failures of the simulator

A model that ran new seeds of every range read these traces. A change to the code moves a seed's timing, so most of them pass now whether or not their cause is gone.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 4020000125, 4020010041, 4020012437 | A sole voter lost its image of the empty world with its metadata. | [Mended](sole-voters-whole-log-is-of-no-use.md). |
| 7020001557 and eight more | The check of HTTP answers took a later primary to have a higher term. After a rollback it need not. | The check forgets terms at a rollback. |
| 8020005601, 8020008545 | The check wanted a removed voter to find out, though it was cut off for good. | That voter is excused. |
| 5020004916 | The operator ordered a second swap while the first was under way, and then cut off the wrong machines. | A repeated order names the same voter. |
| 6020002979, 6020010550, 6020010816, 6020011406, 6020012405, 6030000101 | A sole voter's clock can be a year ahead. The world then commits without a pause in the calm, as a timer that catches up would make it. An edge or player that is slower never catches up. | The timer is now [paced](a-timer-that-catches-up-starves-slow-nodes.md). Calls can still do the same. The writer waits only for nodes that serve, or one slow newcomer would hold up every player. `a_slow_edge_comes_back_while_the_writer_always_has_work` is expected to fail. |
| 5020000994, 7020005827, 7020010265, 8020013652 | [Reads of 128 bytes](standby-still-applies-its-log.md) or a window of 256, and no checkpoints. | Open, with a test that is expected to fail. |
| 4020008182, 4020009890 | After read errors on all voters, the simulator repeated old messages, and running voters went back to the restart rule. They had lost their count of runs, so an old claim to a seat passed for a later one. One then died, and the others waited for it. | Open, since no real message outlives its connection. `voters_that_could_not_read_their_logs_ignore_the_messages_of_earlier_runs` is expected to fail. |
| 9020003003, 9020014005 | The p99 in the second after a surge was 1.26 and 1.31 times that before it, and the limit is 1.25. In 58 other surges it was 0.68 to 1.06 times. | The check fails by chance, and is unchanged. Of 265 runs, the median ratio was 0.97 and the highest 1.22. With their surges left out those were 0.98 and 1.30. |
| 4000000017, a fixed seed | Its timing moved, and its sole voter now commits without a pause. With a history of 512 bytes, commits overtook a snapshot for 2 s, and three queries were suspended. | [Mended](steady-commits-starve-a-short-read.md), and a fixed seed again. |
| 5031000707 | The operator's swap was refused, since another was under way. It then waited for a voter that had left. The world went on committing. | Open, in the simulator. |
| 2031000226 | An HTTP request with 2 s for retries was answered with an error within 0.3 s, though no attempt had ended so. One of the two running voters had a wrong clock, and memory was limited. | By reading, a 503 was not stored for want of memory, and time jumped past the deadline when a third clock came. The next row mends the check. |
| 2040002651, 2040009321 | The same. A probe in the writer showed that each had a 503, which was not kept because memory was short. | The manual allows that, and now the check does. It wants the history to show that memory was short during that attempt, that the error names the status, that a retry was planned and none recorded, and that the deadline has passed. |
| 6040001592, 6040005461 | A sole voter's founding checkpoint was damaged. While it repaired that on a full disk, it deleted its only copy of committed entries, and never served again. | [Mended](stranded-entries-pruned-too-early.md). |
| 6040006549, 6040006609, 7040006846 | In the first two, a sole voter had a wrong clock and commits without a pause, and a slow player is about 200 offsets behind. In the last, both standbys hold the whole log, and have 100 of 2,030 entries left to read in pieces of 128 bytes. | Open, as above. They cost only time: every check of rows, caches and outcomes had passed, and all were still advancing. |
| 9040000129, 9040000545 | After a surge on a narrow writer, the p99 was 10 and 23 ms, where it had been 2. The second also had 81 calls refused. | Open, and [traced below](#the-two-slow-surges). They cost only time. |
| 906000046 | A voter was cut off for just the 1.1 s after which these runs put it out, and never stopped serving. Its late entries made the run count as recovered, and 15 ms later one of the other two was lost for good. | Open. The two that are left wait for `go-on-without`, as [designed](../absent-voter.md). With the real silence of 30 s the voter would long have stopped serving. The seed passes on 75d2ea14 only because its timing has moved. `two_voters_go_on_if_the_third_is_lost_just_as_one_of_them_returns` is expected to fail. |
| 27040337 | All disks went back, and the operator accepted the loss. An edge kept a commit of the erased history, whose term was later than any of the new one. After more restarts and an emptied disk, the voters asked for consent to that commit again. | Open. The best log still has the new history's 36 entries, and the simulated operator consents only once. The seed is kept as a test that is expected to fail, since a shorter story in the voters' own tests did not show it. It is [traced below](#the-second-consent). |
| 851, with another timing than the fixed seed's | One voter was cut off for 3.6 s, and the primary's disk then filled for good. A model that looked found that both others refused the returning voter, and that the full disk could not sync the step which lets it back in. | Open. Why it was refused after so short a silence was not traced. Two healthy voters wait, and nothing is lost. `a_returning_voter_is_let_back_in_though_the_primarys_disk_is_full` is expected to fail. |

Seeds 6000020256, 4000000159 and 6000003946 failed on earlier code. All three draw one voter, a wrong clock and a repeating timer too.

## The two slow surges

Both seeds draw nearly the slowest writer, with 589 and 582 µs for a call, and surges of 9 and 12 times the usual rate. Counted by half seconds, the writer answers about 2,000 calls a second whether it runs them or refuses them.
The simulated stopwatch advances whenever it is read, so a refusal costs about as much as a call, and shedding gains nothing. In 9040000129, 7 calls committed in 2.5 s while 5,477 were refused.

The clients began to refuse calls themselves only 1.2 to 2 s into the surge. The calls that they had queued by then, or queued later, were still being answered 3 to 4 s after its end, and the check allows 4 s.

Nothing was changed. A cheaper refusal would be nearer to a real writer, but would ease the test. A mend in the product would have clients give up their backlog sooner, which is part of the design of overload and no small change.

Both pass on 75d2ea14, since their timing has moved, but 9000800106 fails in the same way. It draws 561 µs and a surge of 12 times. From 0.5 s into the surge until its end, 71 calls committed while the writer refused 5,487,
and the clients refused none themselves for the first 1.5 s. They were still sending twice the usual number of calls 3 s after its end, and the last 24 refusals came after the 4 s.

Later changes moved the timing of all three, and they pass. The bug is still there. With a surge of 12 times, it showed in 1 of 12 seeds at 600 µs for a call, in 4 of 12 at 750 µs, and in 9 of 16 at 900 µs.
`a_narrow_writer_recovers_within_4_s_of_a_surge` now tries up to 40 seeds at 750 µs, and is expected to fail.

## The second consent

Seed 27040337 was run with a line of output for each change to a voter's record of lost entries.

| Seconds | What happened |
| --- | --- |
| 2.82 | All disks go back to entry 22. An edge holds entry 32 of a later term. |
| 3.96 | Voter 1 hears of that entry, and records the loss. |
| 5.00 | The operator consents at voter 1, which clears its record. Consent is passed on in answers, and kept only in memory. |
| 5.79 | Voter 2, which has heard of the entry but not of the consent, learns that voter 3 lacks it too. It records the loss on its disk. |
| 5.94 | Voters 1 and 3 begin the new history, in a term below the edge's. Voter 2 gets none of it. |
| 6.28 | All lose power, and so forget the consent. Voter 1's disk is later emptied. |

Two voters now say that they may have had more than the best log: voter 1 because its disk is empty, and voter 2 by its record, whose higher term puts entry 32 past the new entry 36. The restart rule then waits for an operator.

A mend would drop a record that the best log's commits contradict. That was not tried. The record is all that stands between a voter and the silent loss of confirmed commits, and the same contradiction arises when the best log is the erased one.
The cost today is one more `accept-loss`, after a rollback of all disks, a power cut within a second or two of the first consent, and an emptied disk.

## A pause between a migration and its commit

Seed 34023674 reported that world time was 1.47 s behind. A line of output for each of the writer's polls showed that the checker was wrong. One poll ran a migration, the process was paused for 1.46 s, and the next poll committed the migration.
Its record has the time at which it ran, which is also the time that its hook saw. Any call that is paused between its run and its sync is the same. The checker had assumed that whatever a turn proposes has run in that turn.
It now judges that one proposal by the time at which the migration ran. The limits are unchanged.

## A sign-in that a rollback erased

Seed 3035002850 throws out the device that signed in last, on 75d2ea14 too. Device 1 signs in, all disks go back to before that, and device 4 signs in to the world as it then is.
Device 1 reconnects and is told that this is another world. It gives up its stream and starts afresh, as every client does after a restore, and the hook for one device takes that for the latest sign-in.
The world has no record by which to order the two. A mend would have the client say when it signed in, by a clock that both histories share, in all three SDKs. That was not built. The seed's timing has moved since, so `a_device_whose_sign_in_was_erased_spares_a_newer_one` deals these faults in a fixed order.

That showed the account above to be incomplete. The client does say when it signed in, by world time, and with right clocks the older device was denied in all of 23 seeds.
With all clocks 10 minutes ahead in the erased history, it threw out the newer one in all of 15. That test is expected to fail. Whether the first seed had such clocks was not checked.

## The last sweeps of 0.4.0

| Commit | New seeds | Failed |
| --- | --- | --- |
| 6d1d98fa | 22,000, of ordinary runs, copies and upgrades | None |
| f2bc2890 | 74,000, without the ranges of swaps, stand-ins and the plain ones of one voter and the spare | 34023674, through the checker's mistake; 2034000104 and 2034000977 |
| 3702dcb7, which has the release's engine | 100,000, from all ranges | 3035002850, and 35004575 |

Seed 35004575 misses the limit on progress, on 75d2ea14 too. All three voters end as candidates in one term with the same durable log. Two wait for an answer from the third, and it waits for a primary. It was not traced. That state is the one of [a voter's return](../what-voters-cannot-tell.md), which has a direct test.

The two seeds with cramped memory fail on f2bc2890 only, since 98e5ff62 shifts their timing. So neither was mended or traced at first.
In 2034000104, a sound query was refused in a squall, as taking longer than the node keeps its history. In 2034000977, a call ran while a timer was 1.5 s overdue, with no outage, amid wrong clocks and publishes.

Seed 2034000977 was traced later at f2bc2890, with the writer's account printed at each look. In the 1.515 s from the timer's due time to the call, the writer counted 0.975 s of waiting and 0.540 s of work,
for two volleys of 150 timers at 3 ms a reading. So it kept its promise, and the check, which allows half a second for work, was too strict. The check was left as it is.
`work_and_waits_of_just_under_a_second_may_keep_a_timer_for_over_one_and_a_half` shows both sides of that limit.

Seed 2034000104 has [since been traced and mended](short-read-is-refused-before-it-is-hurried.md).

## Waits that stay

| Wait | Why |
| --- | --- |
| [Two voters need the third](long-silence-during-a-clean-stop.md) after a clean stop and a restart | Their disks are the same as after one was put back, having committed with the third. |
| Voters ask for `accept-loss` after a read error on all of them has passed | The first start overwrites the note of how far the log was synced, and records no reason for its doubt. A later one cannot tell a whole log from one that lost its last file. |
| Voters that [forgot terms](../burden-of-proof.md) wait beside one that is far behind | Nothing is left that shows the two to be one history. |

Each has a test that is expected to fail.
