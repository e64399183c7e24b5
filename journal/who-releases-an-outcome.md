# Who releases an outcome

Each SDK had its own exceptions to keeping an outcome, and tests lost committed purchases through five of them. All three now follow one rule when the game acknowledges by hand.

| An outcome is wanted by | If | It goes |
| --- | --- | --- |
| The game | Its call has a label, or has been in any save | At `acknowledge()`. A labelled one must first be taken, by a handler, a read or `take`. |
| Another client | This one neither made nor restored its call | An hour later, or as below |
| Nobody | Otherwise | At `acknowledge()`, or when a request needs the room |

A bare `await` in TypeScript takes nothing, so a reload may report its outcome again under the same ID. [Ending that repeat loses outcomes](bugs/call-beside-a-stopped-one-is-reported-again.md).

## Where another client's outcome still goes early

A twin looks like a reload from an older save, and a reloaded client [must not hang](bugs/reloaded-client-waits-for-its-own-acknowledgement.md). So:

- When a stream's 256 places or 256 KiB are full, and freeing unwanted outcomes leaves no room for 64 more requests, the oldest of the other client's go.
- All go after a `MemoryFull`, or when a request has waited 15 s, as it does in a world that rations outcomes.

Moving to a new stream would close the first gap. It was judged by reading, and not built. Restored calls must finish on the old stream first, and may need the same room. Meanwhile new calls have no ID,
so a purchase that is saved then would be unknown after a crash. That trades one loss for another, unless the client also stays offline to the game until it has moved.
