# What a crowd pays for a topic

[One way to read](one-way-to-read.md) has since replaced much of what this says of the views.

**Problem.** In 0.1.0 a topic was free once two players held it, which showed where a hidden avatar was. Then every holder paid for all
of it, and that ended honest crowds. In a chat whose lines are joined to 2,000 members, each line passes over all of them, and every
player with that form of query was billed for it. At 1,000 lines a second, a tenth of the thread, all 300 watchers of a test were ended at
line 257. Those of a queue without an ordered index were ended at departure 1,536, at 10,000 a second.

**Choice.** The bill is divided by how many players have the query's text: by 2 from 8 players, up to 16 from 64. No row and no parameter
has a part in that count. Only about one query's meters are divided under one text, so the game's text is no cover for 500 overlapping ranges.

On three real voters, 600 watchers of such a join were disconnected 2,125 times in 8 s before, and not once after.

That left out [groups of under eight](bugs/chat-watchers-are-disconnected.md), which were mended later.

These were only reasoned about:

- Dividing among a topic's holders, or freeing it above some number of them. A player with that many guests can tell that one more is there.
- Dividing among those who have the same form. All `LIMIT`s of a table share one, so a leaderboard would cover any costly ranking.
- Ending nobody while the thread has room. One player could then hold it for that long, which the reserve exists to prevent.

**Wrong guesses.**

- I expected an ended crowd to come back by itself. Its players return one by one, and each was ended before the crowd had formed
  again. A crowd is now remembered for a minute.
- I first divided eight meters for each text. A join to a range of 50 whole numbers has one for each, and on a real cluster its crowd was
  ended at 1,000 commits a second. The number now follows the query's topics.
