# A late Hello at a node that lags logged in a player who had left

Found by a model that tested the mends of the SDKs, with `late-hello-at-a-lagging-node-logs-in-after-logout`.

**How it showed.** A Hello was held for 1 s, while its client logged in elsewhere and logged out. It reached an edge that was 40 or 300 ms behind just after
the logout was confirmed. The connect hook ran again, 8 times of 8.

**Cause.** A mend for [one player's far clients](one-players-far-clients-turn-each-other-away.md) let a late Hello in while its player was online. It read that
from the node's own copy of the world, which had the login but not yet the logout.

**Fix.** That mend was undone. It came back later with the writer deciding whether the player is online.

**Test.** `a_slow_hello_is_turned_away_after_a_later_logout_even_if_only_the_login_shows`.
