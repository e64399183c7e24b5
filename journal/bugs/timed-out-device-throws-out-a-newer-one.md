# A device whose session had timed out threw out a newer one

Admitted by the model that [stored sessions](../stored-sessions.md), and shown 4 times of 4 by a model that tested sessions.

**How it showed.** A phone was offline for over 10 s, and the player signed in on a PC. The phone came back by itself, and the guide's hook for one device ended the PC's session.

**Cause.** The PC's hook found no session to end. The phone then started one, and nothing told that from a sign-in.

| Option | Trouble |
| --- | --- |
| List timed-out sessions in `other_sessions` | A game that refuses a second device would lock a player out for an hour |
| Stop every client whose session timed out | A game that allows two devices needs it back |
| Tell the hook which it is | Every game would have to change its hook |
| Run the hook, and see whom it ends | Chosen, and the only one built |

**Fix.** A stream keeps the time of its latest sign-in, in place of their count. The Welcome has it, and a client that comes back by itself repeats its first. If that client's hook ends, by its ID,
a session with a later sign-in, the hook is undone and the client is `Denied` with the hook's reason. A client keeps the time when its stream has expired, so a laptop that slept all night gives way too.
One that never had a Welcome is known by its sign-in's ID. A client of a7d56ffb says neither, so it gives way once after a timeout, and its next Hello is a sign-in.

My first version recorded the time after the session. A node that applied only part of that batch sent the old time in its Welcome, and later denied the client. The simulator's new seeds for one device found that.

**The eight IDs.** An ending kept the IDs of only eight sign-ins, so a ninth reload from a shared save let the first client back in. An ending now also has the stream's time, which covers every client that had a Welcome.

**What no node can tell.** A client of a7d56ffb sends the same Hello whether it or its game reconnects. So it still throws out a newer device if the denial is lost too, or after its stream has expired.
`a_client_of_a7d56ffb_whose_denial_is_lost_spares_a_newer_device` is expected to fail. So is `a_client_of_a7d56ffb_that_was_closed_offline_can_sign_in_again`: this fix denies that sign-in once.

To mend that, a later model looked for any difference between the two. It ran a7d56ffb's TypeScript SDK through a cut, with and without `close()` and `reconnect()`, and the Hellos were equal in every field. By reading, so are Rust's.
An offline `close()` sends nothing, so a node must answer both alike. Admitting both would bring the first bug back, which is worse: it takes no act of the player, and stops the device in use. The denied game gets in with its next `reconnect()`.

**Cost.** Up to 8 more bytes in a Welcome, a Hello and a session's row. A guest of a7d56ffb now has such a row, and so one more record at its login. A login that a hook turns away has two more. None of it was timed.

**Tests.** `the_last_sign_in_plays_through_timeouts_and_lost_welcomes` and the three after it in the writer, and `a_client_whose_stream_has_expired_does_not_sign_in_again` in each SDK.
