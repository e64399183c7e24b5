# Which thread holds which socket

## Problem

A node writes up to a million small frames a second, and a commit crosses four or five threads. One TCP
write costs 6 to 9 µs whatever we do, so the runtime can only avoid adding to it: more system calls, more
wake-ups, or memory for each of 19,000 sockets. It also has to speak HTTP and TLS on the same port, and a
login storm must not delay the players who are already in.

## Choices

Each alternative below was only reasoned about, from the libraries' source; none was built.

| Choice | Alternative | Why not |
| --- | --- | --- |
| A session thread owns its sockets, on `mio` | a task for each client on an async runtime | the shard decides when each frame leaves, so a task would add a queue and a wake-up to every frame |
| Handshakes and HTTP run on `tokio` and `hyper`; the finished socket and its TLS state move to a session thread | sniff and parse on session threads | every handshake would stall the frames of a few thousand players |
| `tungstenite`'s frame headers, with one read buffer for the thread | its `WebSocket` for each client | it keeps a read and a write buffer for each connection, and learns that a socket is dry by a second read |
| The replica's thread owns the peer sockets | a reader and a writer thread for each connection | four more wake-ups in every commit, and 32 threads on a node with six edges |
| An HTTP request is an in-process client on an ordinary shard | a shard of its own, or a direct path to the writer | an extra shard wakes for every release; a direct path would be a second gate to keep correct |
| The world's own tokens are HS256 | Ed25519 | it is checked on the session thread, and nodes are trusted with everything anyway |

Where the process may raise priorities, the replica and log threads run at nice -10, and the writer and
committed threads at -5, so that fan-out cannot starve heartbeats. Its effect has not been measured.

## Measured

`cargo bench -p worldkeep`, on a 32-core AMD EPYC VM that other builds kept at a load average of 30 to 85. So
CPU time means more here than rates do. Own crates were at `opt-level = 1`, except where marked.

| What | Figure |
| --- | --- |
| An idle primary | 0.007 to 0.012 core |
| An edge's CPU for each frame, everything included (release) | 11.0 µs; 13.8 µs with TLS |
| An edge with 10,000 idle clients | 0.43 to 0.55 core, for their heartbeats |
| Its memory for each idle client, 5 s after they all logged in at once | 10 to 15 KiB; 12 to 15 KiB with TLS |
| The same with `MIMALLOC_PURGE_DELAY=0` | 3.2 KiB; 11.5 KiB with TLS |

So without TLS, most of that memory is the handshakes' freed buffers, which the allocator had not yet returned.

## A wrong guess: TLS logins

10,000 logins over TLS went at 600 to 770 a second, against 7,000 and more without. Clients gave up after
1.5 s and came again, 16,675 times, so the first guess was congestion, to be cured by a queue in front of the
handshakes. A profile showed 66% of the edge's time in one generic multiplication routine instead: both
libraries default to P-384, for which `ring` has no fast code.

| Certificate | Key exchange | Edge's CPU for each login, retries included | Logins a second |
| --- | --- | --- | --- |
| P-384 | P-384 | 4,640 µs | 700 |
| P-256 | P-384 | 1,800 to 2,200 µs | 1,600 to 1,700 |
| P-256 | X25519, after a retry, since the client still offered P-384 first | 500 µs | 4,600 |
| no TLS | | 160 to 175 µs | 7,400 to 8,000 |
