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

**What is left.** A Hello that is held for less than 250 ms is taken. So is one whose client gave up without any later login, and one
without a stream at a node that has yet to apply the later login. Such a session ends after the grace period, like any lost connection's.

**Tests.** The first three in `crates/sessions/tests/all/logins.rs`. The mend is in the node alone, so the conformance suite has no scenario.
`a_late_hello_does_not_log_in_a_player_who_gave_up_without_a_later_login` shows one of the cases that are left, and is expected to fail.
