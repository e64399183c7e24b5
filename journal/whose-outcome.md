# Whose outcome is it?

**Problem.** An outcome was only bytes under a request ID. A duplicated browser tab shared a save with the original, both
gave one number to different purchases, and one was told that its shield had committed when the other's sword had. Over
HTTP, a different call under a used ID got the first one's outcome. After a publish, kept bytes were read by the new
types, and a stick and 101 gold became a crown and -51. Scripts against a real cluster showed the first and the last;
the second was in the manual.

The options were weighed by reasoning, and only the chosen ones were built. The sizes follow from the encoding.

| To tell two requests apart | Adds to a call's record | Trouble |
| --- | --- | --- |
| A hash of the name and arguments | 4 bytes | two tabs that each buy a sword are both told of the one that ran |
| A random number for each call | 4 to 8 bytes, and as many from the client | none but the size |
| Refuse a save once its stream has moved on | nothing | every crash after the last save moves it on |
| The epoch of the connection that numbered the call | 1 byte, and nothing from the client | chosen |

No two connections to a stream share an epoch, so it is exact, and small. The node knows it already, so only a call that
outlives its connection has to send it. An HTTP caller has no connection, and its repeats must match, so there the mark
is a hash after all. One hash was not enough: that of the JSON changes with the spelling of the arguments, and that of
their encoding changes with a publish. The mark holds both, and a repeat must match one.

The mark and the call's id follow the outcome inside the bytes that a stream keeps. So images, undo and checksums did
not change, and an outcome from format 1 is one with nothing after it. The id moved there from the record's own field,
which is why the record grew by one byte. The frame that tells a caller did not change: marks matter only for outcomes
that are sent again, and the Welcome lists those.

Keeping the types of retired calls would let a repeat after such a publish show its value. It gets the bytes instead.

**Evictions.** Stopping at the first `Superseded` would also stop a lone client whose own earlier Hello came late. Taking
a new stream at once would leave its pending calls in doubt. So a client resumes once. The second time it numbers no more
calls, settles those that have numbers, and leaves.

**After a sleep.** A call written into a dead socket was in doubt once its stream had expired. One idea was that a call
sent only minutes before `StreamGone` cannot have run, since a stream is kept for an hour. A restore, or a jump of the
servers' clocks, would make that run it twice. Another was to hold calls until the node is heard, but frames from before
the sleep may still be waiting in the socket. The client now goes by its own silence, which the node is known to punish.

A call that was saved but never sent may have been run by a twin all the same. Putting every such call in doubt would undo
the above for any program that saves, so it is in doubt only if its save is over half an hour old when the stream is gone.

**Outcomes of 0.1.0** name no call, and a real upgrade followed by a publish showed the crown again. Never decoding them
would hide values from worlds that had changed nothing. Call ids are given out densely, so a call below the first missing id
has replaced none, and only such a call may read them.

**Blocking requests.** Events that come while a request waits are copied for the next poll. Not applying them until then
would break the promise that the cache shows a call when it returns.

**Under load.** Up to 30 TypeScript clients of 12 players made 148,687 calls in about half a minute, while pages were
duplicated, reloaded and reconnected 400 times and the primary was paused four times. In that one run no call ran twice or
was told a wrong outcome, and the 531 evictions ended with the faults. 117 calls finished as `id_taken`, and 909 as unknown.
A twin acknowledges outcomes that it does not need, so the other page cannot always have them. [Leaving them for a while](bugs/twin-acknowledges-anothers-outcome.md) was tried, and taken back.

**Twins of 0.1.0** read no marks, and do not send a call again that the Welcome counts as run, so the node has nothing to compare.
With that release's TypeScript SDK, two tabs that bought for 15 s took each other's outcome in 2 of 1,191 calls.

| Option | Result |
| --- | --- |
| Understate `next_sequence`, so that the client sends its calls again | Only reasoned about. A new call with the same arguments would get an old outcome. |
| Withhold outcomes after two takeovers of a live stream | Only reasoned about. A lone client on a poor link does that too. |
| Put the epoch into the schema's hash, which the client repeats and does not save | Chosen. None of 831 calls took another's outcome, and 21 ended as unknown. It costs a schema for each reconnect. |

A tab that has only loaded its save shows no epoch. Withholding from all of those would take the outcomes from every ordinary reload.
It [later came to that](bugs/old-save-takes-anothers-outcome.md), but for the outcomes of a client that has had all its stream's connections.
