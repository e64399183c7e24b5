# Checking the datagram path from outside

The outside check had only WebSocket clients, so it passed without sending one datagram. It now has a datagram client of
its own, written to the format in `docs/internals/datagrams.md`. Linking the Rust client would have been less code, but a mistake that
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

## Keys and nonces in tunnels and between nodes

This second review was also made apart from the code's authors.

| Question | Tunnels | Links between nodes |
| --- | --- | --- |
| Where do keys come from? | The node draws two for each WebSocket | The end that dialled draws two for each connection, and sends them once the other has proved itself |
| Can a nonce be used twice? | No. The counter belongs to the path, so a new tunnel goes on counting. Every copy is sealed anew | No. Each direction has its own key and a 64-bit counter, and a new connection has new keys |
| Can a packet be sent back to its sender, or on another connection? | No: the key differs | The same, though both directions show one path ID. An ID that is taken leaves the newer connection on TCP |
| Can a challenge be guessed? | It is made with a third secret, which never leaves the node | Each end has such a secret of its own |
| What does the outer layer add? | Nothing is trusted from QUIC. Its certificates stay in memory, and it issues no TLS tickets | Without TLS the keys travel in the clear, and the proof does not cover them. Such a link is open to the same attacker anyway |

No fault was found in keys or nonces. **A link sent an unproved address more than had come from there.** Whoever sees a genuine
datagram can send it on first under another's address. A probe then drew a response and a challenge of its own size, and nothing
limited reports of gaps. A test with such a copier failed. A link now counts what has come from that address, and sends no more.

Three voters with 1,000 players were then flooded on loopback, from one other address, at about 90,000 packets a second. Each kind went
to the client ports and to the peer ports for 1.5 s. The genuine datagrams were captured from that run, so the peers' were only probes.

| Kind | Bytes back from the client ports | From the peer ports |
| --- | --- | --- |
| Forged under a real path ID, replayed, or cut short | none | none |
| One bit changed, or noise | under 0.2%, where the first byte made it look like QUIC | none |
| Made-up QUIC: short headers, unknown versions, first packets | 2.1% at most | none |

No player was disconnected, no election was held, the audit was clean, and the worst p99 was 9.5 ms. The nodes' CPU rose by 10 µs a
packet at most, a rough figure on a shared machine.

Those answers were QUIC's resets, lists of versions and Retries. They broke the promise that a forged datagram is not answered, and
the outside check's flood failed on them. Only Retries are sent now. A browser whose tunnel is gone finds that out by its silence.
