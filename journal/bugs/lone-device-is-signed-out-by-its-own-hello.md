# A player's only device was signed out by its own Hello

**Found by** a model that tested the clients.

**How it showed.** A proxy passed a client's first Hello on just after its second. The client stopped with "you signed in on another device", 30 times of 30.

**Cause.** The late Hello opened a second stream, whose hook ended the live session. Both had the same time of sign-in, so the hook was not undone.

| Option | Result |
| --- | --- |
| Undo the hook if the two sign-in IDs are equal | Only reasoned about. A client whose Welcome was lost sends the same two Hellos, and its retry would be refused until the first session had timed out. |
| End the other session, but give it no reason | Chosen. If the client is on it, its node closes it as `Unavailable`, and it comes back and ends the stray one. |

**Cost.** That client reconnects once, and the game sees two more sessions start.

**Test.** `the_last_sign_in_plays_whichever_of_its_own_hellos_comes_late` in the writer's `devices.rs`.
