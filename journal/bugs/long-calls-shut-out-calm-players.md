# Long calls on a narrow feed shut calm players out

**Mended in part.** A model that tested the nodes found it with `long-calls-on-a-narrow-feed-shut-out-calm-players`. The last release has it too. No call is lost.

**How it showed.** The only edge has a feed of 200 KB/s. 20 players send 40 KB a second each, and 80 send two calls of 200 bytes. In 3 of 29 runs nearly all calm calls were refused to the end, while
the long ones filled the feed. The surges' rig shows the same in 3 of 120 seeds.

**First cause, mended.** A player's place in line was put back by the mean cost of everybody's recent calls, once for each unit of its weight over 1. Among long calls that mean is about 100 ms, and a player
can be only 25 ms ahead of the others. So a calm player with a weight of 2, by chance or after a refusal, came behind all long calls. Then only those ran, and the mean stayed high.
The cost that is presumed is now 1 ms at most.

**Second cause, open.** The window takes one long record's time on the wire for the way's own delay, and then allows two or three such records on the way. A trace shows the sign of a queue coming and going,
and with it the price of a byte, between 8 and 4,400 ns. So some long calls cost their senders nearly nothing. Where one takes the feed 0.6 s, the edge falls seconds behind and stops serving.

These are the calm calls refused in the rig after 10 s, at 200 KB/s, over 12 seeds:

| Option | Mean | Worst | Why not |
| --- | --- | --- | --- |
| Before | 23% | 69% | |
| Presume 1 ms at most (chosen) | 6% | 20% | |
| Undo [setting the delay at once](slower-disks-get-most-calls-refused.md) | 7% | 18% | With calls of 20 KB and syncs that grow to 120 ms, refusals do not end: 3,200 against 150. |
| Let no record over 16 KiB raise the delay | 90% | 97% | The first cause then shows nearly always. |
| That, and 1 ms at most | 6% | 13% | The median wait falls from about 500 ms to 200, but refusals on slower disks do not end either. |
| 1 ms at most, and a price averaged over a second | 2% | 4% | `refusals_end_while_disks_that_have_grown_slower_stay_so` fails. |
| 1 ms at most, and a lead of 200 ms in place of 25 | 1% | 2% | It changes the order in every crowded world of under 640 players, which was not measured. Worth trying next. |

None of them brought the mean under a third with calls of 60 KB on 100 KB/s. The first guess was right that setting the delay at once makes calm players wait longer, but that did not shut them out.

**Result.** None of the 120 seeds is shut out, nor any of 31 worlds of the script that found it. On the real program the calm calls refused fell from 37% to 9%, as means of 12 and 11 runs on a busy machine.
Single runs still have up to half refused for 10 s, and waits of a second.

**Cost.** At the start of a surge of calls that each cost over 1 ms, a surging player is put back by 15 ms at most until its first call has been charged.

**Tests.** `long_calls_do_not_keep_a_narrow_feed_to_themselves`, among the surges, fails without the mend. `such_calls_spare_calm_players_in_every_phase` and
`known-issues/writer/long-calls-on-a-narrow-feed-shut-out-calm-players` are expected to fail.

A test used to demand that seed 0 of the 60 KB calls goes well, and another that seed 1 does not. Two more counters in a publish's record turned seed 0 from under 5% refused to 87%.
Of 24 seeds, 9 then went well, so each of those tests was a draw. They now count phases.
The first asked for only 3 good ones, and now asks for those 9.

## A later attempt

Two more options were tried in the rig, and neither was kept. The figures are of the calm calls that were refused in the last 10 s.

| Option | Good phases of 24, with 60 KB on 100 KB/s | Mean of 8 seeds, with 40 KB on 200 KB/s |
| --- | --- | --- |
| No change | 17 | 18% |
| A lead of 200 ms in place of 25 | 17 | 4% |
| Charge each sender the highest price of a byte, which fades over 2 s | 8 | 36% |
| Both | 9 | 18% |

The guess was that long calls get through while the price happens to be low, but a steadier price made it worse. The longer lead leaves the same seven phases bad, so it does not touch that cause.
It does help the milder case. But it would let each player who has been idle go first for as long as a call may wait, and that was not measured in a real surge.
