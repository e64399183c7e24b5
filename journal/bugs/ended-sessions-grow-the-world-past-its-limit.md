# Ended sessions grew the world until all voters gave it up

**Found by** a model that reviewed the last mends.

**How it showed.** A `disconnect` hook stored 50 KB, and players left by a call that ended their own session. The world's limit was 256 MiB, and it grew to 547. All three voters then waited for more memory, also after a restart.

**Cause.** The hook of a session that game logic ends was exempt from the limit, so that a ban could not be kept waiting. The hooks of one call also ran on one measure of the world, and in one batch of any size.

**Fix.** The exemption is gone. The client is still cut off in the call's own batch. If the hook has no room, the session lingers with its ending noted, and so gets no call in. The sweep runs the hook as soon as there is room.
A login of that player runs it first, or is turned away for now, since resuming the session would pass by the `connect` hook. That also closes the same way round a ban whose hook could not run for another reason.
The world is measured before each hook, and hooks past what the log may be behind are left to the sweep.

I first meant to add a status for such a session, at format level 6. A lingering session whose ending is its latest says the same in the old forms, so I left the level out. That was wrong: a primary of 0.4.0 takes such a session for a dropped connection.
A model that tested the upgrade banned 250 players in a full world and handed over to 0.4.0, and 97 of them were back for good. So below level 6 the hook is exempt as before, and a world is mended only by `finish-upgrade`.

**Cost.** In a world that is a sixteenth past its limit, a banned player counts as online until there is room. Each sweep reads the details of the sessions that linger.

**Test.** `engine/writer/tests/all/ended_sessions.rs`. It replaces `a_ban_ends_a_session_with_its_hook_however_full_the_world_is`, which required the exemption.
