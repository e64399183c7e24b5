# Another player's join can change a bill by a row

The test `two_audiences` requires that what others watch changes nothing for a player. With seed 790, outside its usual range, one commit bills the player
444 rows of work in one world and 446 in the other.

No answer differs. In both worlds the player's move has 47 bytes, and its cache has the same five rows, as many as the query returns when asked afresh.

In one world another player's join has the commit route some rows that were not written. A move leaves such rows out of its own pass, since they are sent with the
commit's changes. Where a rule has a say, the move is billed for each row that the pass writes, and so for two fewer. Counting those rows as well removed the difference.

That change was not kept. The same list has the rows that the commit wrote or relinked, and one of them may lie under a permission that the player loses in that very
commit. It never sees that row, and would be billed for it. Today's difference concerns only rows that the player gets, and
[the manual](../docs/guide/visibility.md#what-a-player-can-find-out) lists it among the signs of what others ask.
