# One player's logins held the writer

**Found by** `./bench abuse`, in the figures of 0.4.0. A model traced it.

**How it showed.** Beside one player with 1,000 connections that scanned or sorted, the others' calls waited about 150 ms at p99, where 0.2.0 had under 10. Their queries did not wait.

**Wrong guesses.** The shared disk was suspected, but the wait stayed on a disk in memory. The scans had nothing to do with it either. The longest wait was only 30 to 70 ms above the p99, which means one stall.
A profile by tenths of a second showed the writer fully busy for 0.6 s, while those connections logged in.

**Cause.** A login asks whether any of its player's streams knows its sign-in, whether game logic has ended that one, and whether a session owes a logout. It decoded the details of all the player's streams up to four times for that.
So the thousandth login took a millisecond. Streams are kept for an hour, and a node lets one identity log in 200 times a second until it holds 62,500. By that slope, each login would then have held the writer for about 60 ms.

**Fix.** The primary indexes the streams of a player who has more than four by their sign-in IDs and endings. It files them at that player's next login, so a new primary has nothing to rebuild. A debug build, and so the simulator, compares each answer with a search of all streams, up to 64 of them.

| Option, reasoned about | Why not |
| --- | --- |
| Search each row's bytes without decoding it | It is perhaps ten times as quick, and still grows with the streams. |
| An index in the replicated world | It needs a format level, and costs every node memory for every player. |
| An index of all players in the writer | Each failover would wait until it is built. |

**Cost.** The index takes about 30 bytes for each sign-in that such a player's streams remember, on the primary alone, and the budget does not count them. A stream has 17 entries at most, and usually one.

**What is left.** A hook that calls `other_sessions` still passes all of its player's streams, without decoding any but those that are online.

**Test.** `a_login_costs_no_more_for_a_player_with_thousands_of_streams`, in `engine/writer/tests/held_memory/logins.rs`, counts allocations. [The figures](../what-had-become-slower.md) are with those of two other suspects.
