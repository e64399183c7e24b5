# Healthy players on datagrams ended a small voter

**Found by** a model that tested the limits of 0.5.0 before its release.

**How it showed.** A lone voter of 256 MiB had a world at 77% of its limit, and 5,000 players who each got 4 KB three times a second. It ran out of memory within 4 s of the first tick, in 5 of 5 runs. The same players on WebSockets left it at 210 to 224 MiB.

**Cause.** No share counted a connection itself, or what its path keeps until the client acknowledges it. heaptrack showed 82 MiB in those buffers, which keep their room for the next frames. So shedding at 7/8 freed nothing.
The same was true of packers, TLS, tunnels, idle HTTP sessions, and connections whose first request never ends.

**Fix.** [All of them reserve their memory.](../memory-of-connections.md) A path that finds none sends by the WebSocket, and a node that has none for a connection refuses it. The tester's voter now peaks at 222 MiB, with all 5,000 players.

**Cost.** A small node that is nearly full refuses part of a burst of handshakes, whose clients try again. That was 400 of the 5,000, who came 1,000 at a time.

**A second tester** had 10,000 players join first, and then grew the world. The voter died in two runs of four, and otherwise peaked at 243 and 246 MiB, where it ends at 248. It closed only as many connections as its excess came to, and a busy thread dropped any order older than 200 ms.
Now it closes the whole surplus within about two seconds. It lived in three runs, with peaks of 246, 239 and 231. That is too near to call it mended, so it stays a known issue.
The closing got its test later, in `hard_limits/surplus.rs`. Of 2,600 players on 128 MiB, at most 1,400 may be left. With the closing as it was before, 1,747 were.

**What failed: closing them sooner.** A build closed the surplus as soon as the room until 7/8 was less than the clients' memory, so that a burst would still fit. These are single runs of debug builds on a very busy machine.

| Voter and players | Peak in MiB, as now | Closing sooner | Players left, as now | Closing sooner |
| --- | --- | --- | --- | --- |
| 128 MiB, 1,800 with TLS | 109 | 111 | 1,800 | 1,208 |
| 256 MiB, 9,500, with 4 KB for each three times a second | 193 | 188 | 9,500 | 6,714 |
| The same in a fuller world, with 28 KB up to ten times a second | 202 | 198 | 9,248 | 5,876 |

It dropped a third of the players for 5 MiB at most, so it was not kept. Why closing frees so little was not traced. None of these loads came near the tester's 246 MiB, perhaps because the busy machine spread each burst out.

**Tests.** The three `a_small_voter_` tests in `crates/cli/tests/all/hard_limits`.
