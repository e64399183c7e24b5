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

**Third fix.** A crowd whose resumes *would* take long still got snapshots, after a few milliseconds, and so learned roughly how much was written without any clock. The node no longer predicts.
A resume gives way once all resumes together have really taken a quarter of a second since it came, with a secret margin, and its client has waited that long. If snapshots are large, that limit is what two each would take.
Its own work decides nothing, since a crowd of other cheap resumes would turn that into an exact test. Such a snapshot then seeks its events as any other does, where it used to have a millisecond.

| 100 ticks under a remainder, in turns | Snapshots | Work until all are back |
| --- | --- | --- |
| 200 players, ticks of 150 rows | 0 | 3.0 million |
| 200 players, ticks of 2,500 rows | 199 | 8.3 million |
| 16 players, ticks of 2,500 rows | 0 | 4.3 million |

It costs a crowd that ends with snapshots a quarter of a second of resumes that are thrown away. The snapshot still depends on hidden writes, but only through a wait that the client has been through.

The limit of 256 unfinished resumes stays. By reading, each has had a first try of a millisecond, so they have taken as long. Having the next one wait in place of its snapshot was not built, since it would block the queue of those who catch up.

**What remains.** A resume that is given up for its length counts as a snapshot in the node's means, and its length includes rows that others cannot see. To sample it all the same, the node would have to finish a replay that it has given up.
`a_resume_that_hidden_rows_have_ended_decides_nobodys_snapshot` is expected to fail. These ways were reasoned about later, and none was built.

| Way | Why not |
| --- | --- |
| Leave that snapshot out of the mean | The test's difference comes from the resume's missing sample. With none, the node never prefers a snapshot. |
| Sample the part that was replayed | The test would pass, since its public writes are even. A player who makes them uneven would learn where the other's resume ended, which is more than now. |
| Sample only clients without queries under rules | Most games have none, so their crowds would never get snapshots. |
| Finish the replay for the public queries alone | It adds up to a whole replay to the wait of those who are furthest behind, and keeps their history. A resume that a crowd's wait has ended would still lack its sample. |

The third fix had the test of a crowd's large ticks judge a late client in place of the third. It now judges the third and all later ones, by the same bounds. It still tells the views how long each has waited, as a node does.

**Tests.** `a_players_own_connections_do_not_show_how_many_events_were_hidden` and the test after it, in `engine/views`.
`a_client_that_has_waited_cannot_tell_where_the_limit_on_its_search_lies` had reached that limit only by filing, so its player now passes the hidden events.
