# A call that was given up at a switch of players ran after a later one

Script: `call-given-up-at-a-switch-runs-later`. A model that tested the clients and connectors found it in TypeScript. All three SDKs had it.

**How it showed.** A proxy held Ann's purchase while the game switched to Bob and back. It finished as unknown, and a query showed that it had not
run. Ann's next call committed, and then the first one did.

**Cause.** A node answers `StreamGone` to a player who names another's stream. The client took that for the stream's end, but it was still open to
the old connection.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| The node shuts the old connection out when Bob names the stream | Any player could cut another off. |
| The client settles Ann's calls with her token before it switches | It signs her in after the game has switched, and her token may have expired. |
| The client remembers the stream, and connects to it once when Ann returns | Chosen. |

That connection's new epoch shuts the old one out before Ann can ask or call anything. The client then leaves for a new stream, as it does after two
evictions, so that the unknown call's ID is not given to another call.

**Cost and limits.** One more connection, only after a switch with a call on its way. The call can still run while Bob plays, which "unknown" allows.
A save does not hold the stream that was left, so a new process does not shut it.

**Why those two stay.** In both, nothing that proves Ann's identity and names her stream reaches any node before the delayed call does. Bob's Hello names the stream, but must not be able
to shut it. A new process of Ann's names none, and looks like her second device, whose first may go on calling. So to the node the call is a slow message on a live connection, as
after a crash without a save. The promises hold: it runs at most once, it was never reported as refused, and a look-up of its ID with Ann's token tells what it did. Cancelling that ID
over HTTP settles it for good.

**Test.** The scenario `09-switch-and-back` failed in all three SDKs before the fix.
