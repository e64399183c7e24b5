# A device whose Welcome was lost threw out the newer one

Found by a model that tested the mends of sessions.

**How it showed.** A phone's link died before its Welcome came. A PC signed in and ended that session, and the phone's own retry threw the PC out.

**Cause.** Every Hello before a Welcome counted as a new sign-in.

**The fix.** A sign-in has a random ID that its retries share. An ending keeps the IDs of its session's clients, and the writer looks for it on all of the player's streams.

**Tests.** `an_ended_sign_in_stays_ended_without_its_stream_and_beside_a_later_session` in the writer.
