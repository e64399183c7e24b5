# The next player got the last one's denial

Found by a model that tested the Rust and TypeScript clients.

**How it showed.** Ann's call to sign out ended her session, and the game set Bob's token while that call was on its way. The client stopped with Ann's denial, and never tried Bob's token.

**Cause.** Every SDK stopped at any `Denied`, though the connection was the last player's. So it did at a `BadQuery`.

**Fix.** During a switch of players, either is reported as a lost connection, and the client connects with the new token.

**Cost.** None.

**Test.** The scenario `09-switch-crosses-a-denial`, which every SDK plays.
