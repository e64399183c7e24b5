# Outcomes that others had left refused every long reply

**Found by** a model that tested the mends of the views and of memory.

**How it showed.** 600 players each left one outcome of 16 KB. In a world that still had room, a player who kept nothing was then refused every reply of 5 KB, for an hour.

**Cause.** [The share of outcomes](slow-readers-outcomes-shut-out-all-logins.md) kept the last quarter of the room for rows, by ending all replies over 4 KiB at one mark.

**Fix.** A stream that keeps little is refused nothing until the world is nearly full. Past that, what it may keep shrinks in steps, so a crowd that leaves long replies leaves room
for shorter ones. Rows keep their room, since outcomes beyond the share no longer count toward the mark at which large tables stop.

**What remains.** Nothing tells a player who will read a reply from one who will leave it, and no outcome may be dropped. So a crowd that takes the world to 15/16 of its limit
still ends replies over 4 KiB.

**Test.** `outcomes_that_others_left_refuse_no_lone_reply_while_the_world_has_room` in `engine/writer`.
