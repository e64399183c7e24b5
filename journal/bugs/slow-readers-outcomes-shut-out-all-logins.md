# Players who had left kept the world full

Script: `slow-readers-outcomes-shut-out-all-logins`. Found by a model that tested the system under stress.

**How it showed.** 300 players on narrow links made calls that return 8 KB for 20 s, and logged out. A world that had been at a tenth of its limit then
refused 47 of 50 new rows, and all of 100 logins.

**Cause.** Outcomes could grow to the very mark at which large tables and new streams are refused, and stay there for an hour.

**The fix.** Outcomes have a share of the room that everything else leaves below that mark. Past half of it, a stream that keeps over 4 KiB gets no long reply, so those who
read their outcomes go on. Past three quarters, no reply may take a stream over 4 KiB. Such a call is undone and refused as `MemoryFull`. Outcomes may always take 1/16 of the limit.

Dropping the outcomes of a player who has logged out would lose confirmed ones. A fixed share would refuse calls in an empty world, and still stop the tables of one that is
three quarters full. [The other half](one-player-shuts-out-all-logins.md) of the fix lets players in beside unread outcomes.

**Cost.** While the share is taken, which can last an hour, a player who has several long replies under way is refused some. Before, that began only when the world was nearly full.

**Test.** `no_crowd_that_leaves_its_outcomes_unread_keeps_out_rows_or_players` in `engine/writer/tests/all/memory.rs`.
