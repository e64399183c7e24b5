# Of two clients with one save, the newer was thrown out

Found by a model that tested other projects' bug reports against real nodes.

**How it showed.** Under the hook for one device, a duplicated tab stopped with "you signed in on another device", and the first tab played on.

**Cause.** The older client was the first to be evicted twice. So it took a new stream, and the game saw that as the latest sign-in.

**The fix.** The Welcome counts the stream's sign-ins. A client that sees the count grow waits for the other to leave. [Stored sessions](../stored-sessions.md) has the ways that were rejected.

**Tests.** The scenario `09-saves-in-use` for every SDK.
