# One player's far clients turned each other away

Found by a model that tested the SDKs' mends, with `one-players-far-clients-turn-each-other-away`.

**How it shows.** Twenty clients share a token, are 300 ms from their node, and are cut off together. They come back a few at a time, some after more than three attempts.

**Cause.** A Hello that takes over 250 ms counts as late if its player has logged in since its connection was accepted. Since
[the mend for late Hellos with a stream](late-hello-with-a-stream-logs-in-after-a-later-logout.md) that holds for returning clients too, so each login turns the others away.

**Options.** Only the last was built, and it was undone.

| Option | Trouble |
| --- | --- |
| Undo the earlier mend | A player who has left is put online again |
| Let any late Hello in while its player is online | A Hello whose client has timed out would get a session, which could keep the player online after a logout |
| Spare only logins on other streams that existed already | Far clients that start together, without streams, would still turn each other away |
| Ping a doubtful client first | A new stage of logging in, and the pong can be held up too |
| Let it in while its player is online, if it took under 3 s | The twenty clients came back in 1.1 s instead of 13.6 s. But a node that lags [logged in a player who had left](late-hello-at-a-lagging-node-logs-in-after-logout.md) |

**Fix.** The last option, with the decision moved to the writer, which alone knows whether the player is still online. An `Open` now carries that condition. A Hello is still turned away at once
if its own stream has been taken meanwhile, or if it took 3 s or more.

**Cost.** A Hello that its client gave up within 3 s can get a session while the player is online. That session ends with the close behind the Hello, or after the grace period like any lost connection's. No connect hook runs for it.

**Tests.** `a_players_far_clients_come_back_side_by_side`, and `a_slow_hello_is_turned_away_after_a_later_logout_even_if_only_the_login_shows`, in which the node lags.
