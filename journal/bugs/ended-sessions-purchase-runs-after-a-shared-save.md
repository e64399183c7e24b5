# An ended session's purchase ran after its save was shared

Found by a model that tested the mends of sessions.

**How it showed.** The game ended an offline phone's session. Another client connected with the phone's save. The phone then came back by itself, and its purchase committed.

**Cause.** A new session on the stream erased the ending.

**The fix.** The ending stays, for the [IDs of its sign-ins](lost-welcome-throws-out-the-newer-device.md).

**Tests.** `an_ended_sign_in_stays_ended_without_its_stream_and_beside_a_later_session` in the writer.
