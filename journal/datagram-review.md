# Checking the datagram path from outside

The outside check had only WebSocket clients, so it passed without sending one datagram. It now has a datagram client of
its own, written to the format in `docs/datagrams.md`. Linking the Rust client would have been less code, but a mistake that
both ends share would have gone unseen. The faults are made at that client's UDP socket and not in a relay, which needs no
privileges. Every chapter passed at the first run with it.

Reading the code then found two faults. A test showed each before it was mended.

**A call could wait on a dead WebSocket.** After a change of address the WebSocket may be silent while frames still come by
datagram. A call over 4 KiB then went nowhere, and the client saw no reason to reconnect. The test gave up after 60 s.

| Option | Verdict |
| --- | --- |
| A time limit on the call's bytes | It cannot tell a slow upload from a dead one |
| `TCP_USER_TIMEOUT` | Linux only, and a proxy acknowledges what it never delivers |
| Ignore datagrams while waiting, so that the node falls back | Each slow upload would stall the frames for 0.6 s |
| Ask by datagram for a sign of life by WebSocket | Chosen, and the only one built. The call now commits after about 4 s |

**A client could have one window sent without end.** It claimed to wait for the WebSocket, which keeps the node patient, and
reported the whole window as a gap. 30 kB of frames became 12.3 MB in three simulated seconds, outside the packet budget.
Moving back and forth between two addresses also has the window sent again each time. One limit covers both: repeats that
the peer causes may come to four times what was sent, and after that the WebSocket takes over.
