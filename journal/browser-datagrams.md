# Datagrams in a browser

## The problem

A browser had only its WebSocket. With 1,000 players 20 ms away and 2% loss, a tab waited about 250 ms at p99 for its own call.
It has no UDP socket, so the same datagrams had to go by WebTransport. They now take 42 to 49 ms, and
[Performance](figures-of-bb8e745.md#in-a-browser) has the runs.

## Sealing twice

QUIC encrypts already, so a session could be bound to its client once and then carry plain packets. Only sealing twice was built.

| | Bind once | Seal twice (kept) |
| --- | --- | --- |
| Bytes | 16 fewer in each packet, and 20 toward the node | |
| The SDK | needs no cipher | has 110 lines of ChaCha20-Poly1305, since Web Crypto lacks it and is asynchronous |
| The node | has a second packet format, a ticket for each session, and a way to look it up from another thread | has one format. A tunnel is only another kind of address |
| A fault in the QUIC or HTTP/3 code | could let one player speak for another | can lose packets, which the path allows for |
| Tests | need a second set | The TypeScript end must repeat a trace of the Rust end byte for byte |

A tunnel then needs no proof of its own. The first genuine datagram is the proof, and the request need not even be parsed.

## Asking for a tunnel

A browser first asked by a WebSocket subprotocol. Chromium fails a connection when none of its offers is chosen, so behind a proxy
that drops that header, a game that had worked could not connect at all. A test through such a relay hung.

Trying again without the offer was not built: a browser does not say why a WebSocket failed, so every attempt on a dead node would
be made twice. The browser now asks in the query, sends its Hello at once, and learns the answer from the node's first message.
Whatever a proxy drops, the two ends then agree.

The Rust client now asks in the same way. A proxy that ends the WebSocket may agree to a client's first subprotocol by itself, and may
or may not pass the offers on. No order of offers suits both kinds: with one or the other, the two ends disagree for good.

## The library, and its threads

wtransport was read and not tried. It runs tasks and channels for each connection, and has `expect`s in its handling of what a peer
sends, where a panic would end the node. quinn-proto does no I/O, so its tests run in virtual time. The HTTP/3 that a browser needs
on top is two constant strings.

QUIC has threads and sockets of its own on the shared port. A browser picks its first connection ID, so a handshake cannot be steered
to its session's thread in any case, and a flood of handshakes now costs the session threads nothing. The price is a hop between
threads. With 150 clients in Chromium on a debug build, the tunnel threads took 1.2 s of CPU in 5 s and the session threads 1.3 s.

QUIC's congestion control is replaced by a fixed window on the node, since the path has its own and a random loss would shrink
QUIC's to two packets. That was reasoned, and not measured.

## A change of address

QUIC sends a new address up to three times what came from there, and its challenge fills a packet. A node promises no more than came.

| Option | Two calls after a move, on loopback |
| --- | --- |
| Let QUIC migrate, and drop what is over the promise (66c6d68) | 914, 948 and 1,357 ms. The challenge had to wait for two probes, by when the node had given up |
| Hide the move from QUIC, and let the path send its own small challenge (kept) | 31, 35 and 30 ms |

## What a real browser showed

- Chromium refuses a certificate without a name, though its hash is right. The tests with a Rust client had passed.
- It tries only the first address of `localhost`, so tunnels to a node on 127.0.0.1 failed. The SDK now dials that address.
- A hidden tab with only a WebSocket ran a repeating timer once a minute, and still left a frozen node after 2.8 to 3.5 s. Without
  the SDK's way round that, it took 151 s. With a tunnel open its timers were not held like that, and it left after 3.3 s.
  Playwright's own browser never hides a page, so the tests start their own.
- With 25 clients in each page on an overloaded machine, few had datagrams again 6 s after a failover. Chromium's delay for a page's
  pending handshakes is the likely cause. With 3 in each of 50 pages, all 150 had them again after a kill and after a freeze.

## QUIC streams instead

Each bot's WebSocket was carried by one stream of its own QUIC connection, through a pair of quinn 0.11.12 proxies on the two sides
of the lossy link. These are single runs of 20 s with 1,000 players and seed 711, on a busy machine. The proxies were not kept.

| p99 of the worst class, ms | 20 ms, 2% | 150 ms, 5% |
| --- | --- | --- |
| quinn's defaults | 107 | 602 |
| Each packet acknowledged at once | 102, and 77 to 84 in the other classes | 586 |
| Datagrams with copies, in other runs | 37 to 40 | 172 to 179 |

Streams more than halve TCP's wait on the short link, since their timer has no floor of 200 ms. They still send again only after a
round trip or more, so they miss both targets.

## Thousands of tunnels

Only 150 tabs had ever played, so the bots now can too, by `--transport webtransport`. QUIC is the runner's, behind a small trait of the Rust client. Like Chromium it acknowledges nearly every frame.

With 7,000 players and one session thread on each voter, the nodes collapsed. A session thread handed each datagram to a tunnel thread, which did all of QUIC's work. So the session threads
seemed idle and held frames only briefly, while the tunnel threads fell behind and dropped them. These are single runs of 8 s on a busy machine.

| | p99 (ms) | µs for a frame: session threads; tunnel threads |
| --- | --- | --- |
| Tunnel threads send (5655e407) | 725 | 6.6; 25 |
| Session threads send, under a lock for each tunnel. Tunnel threads rest between reads, and their timers move only forward | 67, 67, 54 | 12.6, 12.5, 9.8; 8.0, 7.7, 5.4 |
| And QUIC's state is fetched ahead (kept) | 61, 62 | 10.2, 10.7; 5.9, 6.1 |

Batches between the threads, with a limit on the queue, were not built. They would keep the hop, and need a rule for when to hold frames, which sending in place gives for nothing.
A packet that a session thread sends sets no timer on the tunnel's thread. So QUIC sends no probe for a lost one, which the path inside does anyway.

## Acknowledgements

A browser acknowledges nearly every frame, and reading those packets was most of a tunnel thread's work. Nothing waits for them, since QUIC sends no datagram again and its window is fixed.

| Option | Result |
| --- | --- |
| Ask for fewer, by QUIC's extension for that | Not built. quinn never asks for a delay of over 25 ms or one round trip, and frames are further apart |
| Drop short packets in the kernel | Only reasoned about. QUIC would then probe for packets that had arrived, and handshakes would lose packets |
| Keep only the latest unread, and read it before the tunnel's next turn (kept) | Under an eighth are read in the test, with no further packet. In one run of 600 players on a busy machine, tunnel threads took 10.2 µs a frame against 12.4 |
| A call's acknowledgement waits 20 ms for a frame to ride in (kept) | One packet for a call and its result in the test. Not timed |
| Write and read QUIC's short packets ourselves | Not built. It would make a frame nearly as cheap as a plain datagram, and make us the keepers of key updates and packet numbers |

WebTransport is still far dearer than a WebSocket. These are single runs on 32 cores of family 25, with the first of the two changes.

| Players | p99 (ms) | µs for a frame: session threads; tunnel threads; bots |
| --- | --- | --- |
| 25,000 on WebSockets | 43 | 14.0; 0; 14.5 |
| 25,000 on WebTransport, with 18 CPUs for the bots | 102 | 16.2; 6.5; 36.0 |
| 40,000 on WebTransport, with 18 or 20 | Both collapsed: players were disconnected, and their new handshakes took the CPUs | |

The bots' own QUIC needs more than half of the machine for that many, so one machine cannot show what the nodes would hold.
