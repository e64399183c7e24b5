# A paused node threw out a player's only device

Found by a model that tested the SDKs. One that tested [the first fix](device-is-thrown-out-by-its-own-late-open.md) showed two ways that it left, one as `paused-node-throws-out-a-shipped-client`.

**How it showed.** A voter was paused for 4 s, and its clients signed in elsewhere. It woke and passed their old Hellos on, and the hook for one device ended their sessions. After the first fix that hit 1 of 900 players, and 6 of 60 with the SDK of a7d56ffb.

**Cause.** The writer knew a late `Open` by its sign-in's ID, which that SDK does not send. And, by reading, a node asked again for any Hello that had reached it promptly, however long ago.

**Fix.** A node treats a Hello as late once its connection is a second old, so it refuses that if the player has logged in since.

**Cost.** If a login takes over a second and the same player logs in meanwhile, its client connects again.

**Still open** for that SDK, as on its own release's nodes. I tried taking any `Open` without an ID for late if its player had since come online without one. The script passed, but a player's simultaneous logins then go one by one,
and two tests of such bursts failed. So I undid that.

**Tests.** `a_prompt_hello_that_its_own_node_held_up_does_not_follow_a_later_login` failed before the fix. `a_late_open_does_not_end_the_session_of_a_client_without_a_sign_in_id` is expected to fail.

**A second reading** found that no rule of the writer's can mend that case whole. A paused node may catch up with the log before it accepts the connection that waited for it. It then reads a prompt Hello
without a stream or an ID, which is exactly what a second device sends. Refusing old `Open`s, as tried above, would only make the case rarer.
