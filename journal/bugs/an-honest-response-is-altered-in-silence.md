# An honest response was altered in silence

**Found by** a model that collected what the project's documents admit.

**How it showed.** A token that embeds a whole secret reached the game with `~NAME~` inside, and nothing told the game that it was no longer the service's token. `Content-Length` kept the old length.

**Cause.** The secret must not reach the game, and such a token gives it away. So the game cannot have the token, and the bug is the silence.

**Fix.** A response from which anything was removed has the header `worldkeep-removed-secrets`, and no stale length. Giving an error in its place was only reasoned about: a service that echoes its key in each receipt could then never be used.

**Test.** `an_answer_says_so_exactly_if_a_secret_was_removed_from_it`.
