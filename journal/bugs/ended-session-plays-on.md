# A device in a tunnel outlived the end of its session

Found by a model that tested admitted bugs on real nodes.

**How it showed.** A phone's link was dead for a second while its player signed in on a PC. The phone came back by itself, threw the PC out, and ran a call of the ended session.

**Cause.** The writer kept the reason in memory, and withheld it once it had been written into any connection. It could not tell a client's own reconnect from one that the game asked for.

**The fix.** The ending is [stored](../stored-sessions.md), and a Hello says whether it is a sign-in.

**Tests.** `the_last_sign_in_plays_under_an_id_of_its_own` in the writer, and the scenario `07-thrown-out-unheard` for every SDK.
