# A crowd's resumes grow exponentially

**How it showed.** In `everyone-reconnects.toml`, p99 with nobody left out was 11.5 to 13.4 s, and over a third of the players got a snapshot in the end.

That figure is the age of deliveries and outcomes, replayed ones included, so it is close to the wait of the last players.

**Cause.** A profile had the committed thread mostly in the history's chains and in followers. A resume costs by the time that its client has been away, and that includes its wait for
all who came before. So each costs more than the last. With 13,000 on a node, the wait grew until resumes no longer fitted in their first try. Only then did 256 count as unfinished,
which was the one rule that turned to snapshots. Those who waited for their first try did not count.

**Mend.** The views keep the mean work of recent resumes and snapshots. While 256 players or more wait, and their resumes would take over a tenth of a second, a client gets a snapshot
if those take under half as much. Snapshots for every crowd would be far worse for a game with large, quiet views.

| Three runs on 32 cores, at ef72682c | |
| --- | --- |
| p99 with nobody left out, over a phase of 9 s | 4.4, 4.3, 4.2 s |
| Snapshots, of 40,000 | 32,086, 31,513, 32,125 |
| Seconds until p99 stayed within a quarter of its level before | 6, 7, 6 |

A snapshot replays no old deliveries, so those no longer count toward the first figure. Outcomes still do. The committed threads were still 62 to 80% busy over the phase, and that was not traced further.

**Test.** `a_crowd_gets_snapshots_only_if_its_resumes_take_longer`, in the views' `resumes.rs`.

**Later.** The last to arrive still resumed, since few were waiting by then. In one profile they were 8% of the clients and half the work. They now count as part of the crowd.
In three runs at 6681ad61, which has other changes too, p99 with nobody left out was 2.7, 2.9 and 3.5 s over 25 s. The sixth second had 51, 50 and 47 ms, against 37, 51 and 52 before.
