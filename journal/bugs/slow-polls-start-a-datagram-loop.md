# A client that had no repeats left probed without pause

A model that tested whole worlds under load saw 5 of 3,000 idle Rust clients closed for "more than 1024 pings or fragments in a second", and guessed the cause rightly.
A model that tested the transports then repeated it: 100 idle clients resume once, and poll every 0.7 s for 10 s with 10% loss. Release bb8e745 has it too.

**Cause.** A client that polls slowly gives datagrams up before it can ask for a lost acknowledgement, and each return to them spends its allowance of repeats.
With none left, `relaunch` failed the route and gave the bytes to the WebSocket, but kept them. A failure probes at once, the node challenges, and that opens the route again.
A node does not acknowledge bytes that it has had, so this went on once in every round trip until the client's next message, each time with a piece on the WebSocket.
If that was dead and the call had not come, nothing found it out, since the client watches its WebSocket only for bytes that it no longer keeps.

| Option | Result |
| --- | --- |
| Wait before the next probe | Only reasoned about. The bytes stay unacknowledged, the probes slow down to one in 10 s, and so does the return to datagrams. |
| Put an acknowledgement into the challenge | Only reasoned about. The loop would remain while the WebSocket is stalled or dead. |
| Do not count a client's repeats | Only reasoned about. A reported gap could then have a whole window sent in every round trip. |
| Leave those bytes to the WebSocket alone, as a large message is, and keep the route | Chosen, in all three SDKs. Nothing changes while repeats are left. |

In the six seconds after the slow polls, the node sent up to 2,923 datagrams a second and closed one client (one run). Now it sends up to 229, and closes none (three runs, one with 50% loss).
Without loss or relay, datagrams came back after 6 s both before and after (two runs each).

**Cost.** If the WebSocket is dead too, such a call waits about 4 s for the reconnect. Before, a later call could earn it another try by datagram.
Clients that were built with an earlier SDK still loop.

**Elsewhere.** A node's end rests after each failure, and links between nodes probe once a second, so neither can loop.

**Tests.** `a_client_that_has_no_repeats_left_returns_to_datagrams_and_comes_to_rest` (1,000 packets and pieces in 5 s before) and `a_client_that_has_no_repeats_left_finds_that_its_websocket_is_dead`, in the
datagram crate's `links.rs`. The trace that the other SDKs replay never reached this branch, so it has a further connection. A first try at that, which dropped only the node's small datagrams, did not reach it either.
