# Sessions have stored details

A session used to be only a state of its stream. Why it had ended, and which claims its hook had passed, lived in the primary's memory. Five bugs came from that.

**What is stored.** Two tables of the engine hold a session's ID, its ending, a digest of its claims and a count of sign-ins. `Session` is logged and hashed, so it could not grow, and a `Stream` fills its two cache lines.
Rows are undone, replayed and imaged with no further code. This is format 4. A login with a token and a logout each add a small record.

**Nodes of a7d56ffb are refused** at the link's handshake, since they would fail on the new records and inputs. So this upgrade stops all nodes together.
A rolling one would need the primary to hold the new records back until it knew that every voter, edge and followed backup could read them, and it does not know all edges.

**The digest** is SHA-256 of the stream's ID and the claims, cut to 16 bytes. A keyed one would need a secret that all primaries share and the log lacks. So whoever holds a log can test a guess at all of a session's claims, as with an identity.
Without the digest, a new primary checked every session again, which expelled players while `connect` refused all logins.

**Shipped clients** cannot say whether a Hello is a sign-in. One that names no build has never been welcomed, so it is one. Others are told once of an ending that no connection was sent, as before.
Always telling them once would have made their first `reconnect()` after a `Denied` fail.

**Twins.** The first plan was that a client leaves a stream at once if it is evicted from its first connection. But the older client has usually started from a save too, and is on its first connection as well.
Telling it in the reason to close fails if that is lost. A count in each Welcome survives both.

**Left as it is.** A client whose session timed out starts a new one by itself, and the hook for one device takes that for a sign-in. Logic never ended that session, and a game that allows two devices needs the client back.
It was [mended later](bugs/timed-out-device-throws-out-a-newer-one.md).
