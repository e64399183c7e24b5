# Blocked datagrams disconnected a client whose frames were spaced

**How it showed.** A model that tested [spacing](../spacing-frames.md) made the route of 150 clients longer, and then blocked UDP. All 150 were disconnected, where 0.4.0 had moved them to their WebSockets. No release had this bug.

**Cause.** A spaced path waited over 1.5 s for progress before it gave datagrams up, so that a queue would not send it to TCP. That is longer than a client waits. We had seen that case, and had taken it for two rare things at once, but any rise in delay is enough to be spaced.

**The mend.** A client that has heard no datagram for 600 ms says so by WebSocket. That now ends the added patience, and the node answers by WebSocket at once.
The same run then disconnected nobody. One more run of each of the two overloads with a narrow link for a quarter of the players dropped nobody either.

**Cost.** On a link that overflows for long, more paths fall back to TCP. In the model, a sudden fall to 18 packets a second drops 88 players of 100 in place of 62.

**Test.** `the_websocket_takes_over_in_time_from_datagrams_that_are_spaced`.
