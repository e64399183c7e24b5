# A device on a narrow link missed the end of its session

Found by a model that tested other projects' bug reports against real nodes.

**How it showed.** A phone was a few seconds behind when its player signed in elsewhere. It saw only a closed connection, came back, and threw out the new device.

**Cause.** The node dropped the socket while the reason still waited in it, and the writer counted the reason as told.

**The fix.** That of [ended-session-plays-on](ended-session-plays-on.md): the next connection gets the reason.

**Tests.** The same.
