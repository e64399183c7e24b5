# One player's far clients turned each other away

Found by a model that tested the SDKs' mends, with `one-players-far-clients-turn-each-other-away`.

**How it showed.** Twenty clients share a token, are 300 ms from their node, and are cut off together. They come back a few at a time, some after more than three attempts.

**Cause.** A Hello that takes over 250 ms counts as late if its player has logged in since its connection was accepted. Since
[the mend for late Hellos with a stream](late-hello-with-a-stream-logs-in-after-a-later-logout.md) that holds for returning clients too, so each login turns the others away.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Undo the earlier mend | A player who has left is put online again |
| Let any late Hello in while its player is online | A Hello whose client has timed out would get a session, which could keep the player online after a logout |
| Spare only logins on other streams that existed already | Far clients that start together, without streams, would still turn each other away |
| Ping a doubtful client first | A new stage of logging in, and the pong can be held up too |
| Let it in while its player is online, if it took under 3 s | Chosen. No SDK times out sooner by default. The world counts who is online already, so no logouts need following |

A Hello whose own stream has been taken since is turned away as before.

**Result.** Twenty TypeScript clients with one token, 300 to 500 ms from three voters, on the real program:

| | Before | After |
| --- | --- | --- |
| All start together | 13.8 s, 89 turned away | 1.1 s, none |
| All are cut off together | 13.6 s, 100 turned away | 1.1 s, none |

`late-hello-after-logout` still passes.

**Cost.** If a page is reloaded while its Hello is held for under 3 s, and the new page is online when that arrives, the Hello gets a session. That ends as any late Hello's does: at once
if the close is right behind it, and otherwise after the grace period. A logout that the node has not yet applied is not seen.

**Tests.** `a_players_far_clients_come_back_side_by_side` had been expected to fail. The test after it holds the other side: a player who has left, and a Hello of 3 s.
