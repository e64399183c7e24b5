# A late Hello with a stream logged in a player who had left

Found by a model that tested the clients, with `late-hello-with-a-stream-logs-in-after-a-later-logout`.

**How it showed.** A returning client's Hello was held up. A new client of that player logged in and out, and then the old Hello ran the connect hook.

**Cause.** A Hello that names a stream was compared only with later logins on that stream, and a reloaded page has another.

**Fix.** Any late Hello with presence is also compared with its player's logins, as one without a stream [already was](late-hello-after-logout.md).

**Cost.** A slow client that returns loses one attempt if its player logs in elsewhere meanwhile. Many such clients of one player
[lose more](one-players-far-clients-turn-each-other-away.md).

**Test.** `a_late_hello_with_a_stream_does_not_log_in_a_player_who_has_left_on_another`. The mend is in the node alone, so it has no scenario.
