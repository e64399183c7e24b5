# A player's own connections counted as a crowd

**Found by** a model that tested reads.

**How it showed.** A player came back on 16 connections after 400 commits. She was marked as lacking events if each had 2,000 whispers for somebody else, and not if each had one.

**Cause.** A resume gives way to a snapshot when its work, times the connections that resume, is too much. That work includes hidden events, and her own connections counted.

**Fix.** Her own no longer count. They share her turns, so they hold up nobody else. An administrator's still count, since those have no limit of 16.

**Second fix.** Sixteen identities could still do the same. We believed that each resume passed the hidden whispers, but the first one only filed them by their keys, once for all.
That work was then multiplied by the size of the crowd. It now counts for no resume, and toward no limit on a search for missed events but the last deadline.

**What failed.** Under a remainder, each resume does pass hidden changes. eeb34bbb left out all changes to tables with rules, and 85a646f3 removed that.
Below, 200 players under a rule of distance come back after 100 ticks of 2,500 rows. A million rows of work take about 50 ms.

| Left out of the count | Work until all are back | Snapshots |
| --- | --- | --- |
| Nothing | 20.34 million | 181 |
| The filing, as now | 20.36 million | 181 |
| All changes under rules | 55.12 million | 0 |

The last also took away the limit on a search for such events. By reading, it would not have stopped a deliberate player: each topic is looked for in each block of the history, and hidden writes decide how many blocks there are.

**What remains.** A crowd whose resumes would really take long gets snapshots, and so learns roughly how much was written.
`a_crowd_that_must_pass_hidden_events_does_not_show_how_many_they_were` is expected to fail.

**Tests.** `a_players_own_connections_do_not_show_how_many_events_were_hidden` and the test after it, in `engine/views`.
`a_client_that_has_waited_cannot_tell_where_the_limit_on_its_search_lies` had reached that limit only by filing, so its player now passes the hidden events.
