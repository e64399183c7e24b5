# One player's unread answers got everybody's queries refused

Script: `stalled-http-readers-block-all-queries`. Found by a model that tested the new bounds on memory.

**How it showed.** With 45 sockets that took nothing, a query of 200 kB by another player or an administrator got 429.

**Cause.** Since `http-answers-have-no-bound` an answer holds its room until it is sent, and the room was one pool. The report also said that such sockets are never closed. With a longer wait the script
showed that the kernel closes them at the 90 s that the manual gives, so I added no second timeout. It would not have stopped a caller who opens new sockets.

**The fix.** A player's further answer must leave as much free as its others hold, and players together leave 16 MiB to administrators. An administrator's must leave a seventh, since dashboards stall too.
I considered a fixed share for each identity, but one answer of 64 MiB needs most of the room while its buffer grows. In the script the player now gets 21 answers, and the others are served at once.

**Cost.** One player has about 120 MiB of answers under way, where it had 256. Each reservation takes a lock.

**Many identities** that all stalled could still fill the players' room for 90 s at a time. So an answer now leaves in copies of 32 KiB, and its text can be taken away. When room is short, answers that are
over 5 s old give way to a caller who would hold less than theirs does, and their connections break. A slow but honest download can be among them. `a_crowds_unread_answers_give_way_to_a_smaller_one` shows it.

**Test.** `no_caller_takes_all_the_room_and_no_crowd_takes_the_administrators` in `crates/node/src/http/large_answers.rs`.
