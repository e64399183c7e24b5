# A late Hello logged in a player who had left

Found by a model that tested the clients and connectors, with `late-hello-after-logout`.

**How it showed.** A link held a Hello for over 3 s, and the client logged in elsewhere. When the Hello arrived, it closed the next
connection as `Superseded`. After a logout it ran the connect hook: 2 logins, 1 logout, and a player online for ten more seconds.

**Cause.** `Seen` judges an `Open` from when the node read the Hello, so it caught only delays between node and writer.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| The Hello names the client's last epoch | A client whose Welcome was lost names the same epoch as a late Hello does. It changes the protocol, and helps neither old clients nor a first login |
| Ping before the `Open` | A round trip more for each login |
| Judge from when the connection was accepted | None found. The client was still there then, since it sends a Hello only after the handshake |

**Fix.** Each node notes when it applied the latest logins. It refuses a Hello as `Unavailable` if the Hello took 250 ms or more, and its
stream has been taken since the connection began. For a Hello with presence and no stream, any login of the player with presence counts.
The check is made again when the writer calls the `Open` outdated, since the node may have been behind.

**Cost.** A node keeps two small entries for each of the world's logins of the last 20 s. A slow client loses one attempt if the same player
logs in meanwhile.

**With no later login** the node cannot know at the Hello that its client has gone, and the player stayed online for the grace period. But the close comes
right behind such a Hello. So if a late Hello's connection ends before its login commits, the node ends the session as if by a `Goodbye`. Both hooks run.
A session that was in its grace period keeps one, since its client may be trying elsewhere. Doing this for prompt Hellos too was not built: in a wave of logins
it would add a disconnect hook to every attempt that times out.

**What is left.** A Hello that is held for less than 250 ms is taken, and so is one whose close comes only after its login has committed. Such a session
ends after the grace period, like any lost connection's.

**Tests.** The first three in `crates/sessions/tests/all/logins.rs`. The mend is in the node alone, so the conformance suite has no scenario.
`a_late_hello_does_not_log_in_a_player_who_gave_up_without_a_later_login` had been expected to fail, and the test after it has a Hello with a stream.
