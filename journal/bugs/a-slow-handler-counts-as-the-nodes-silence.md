# A slow handler counted as the node's silence

A client on a WebSocket got 120 KB at once, and its handler took 4.3 s. At the next poll it gave up a healthy node as silent.

**Cause.** A pool reads the clock once for a round. After the handler it read the socket again, took the node's latest heartbeats, and dated them
at the round's start. The next poll knew the time, and found nothing more to read. A later client of the same round, a datagram, or a dial could be misdated alike.

| Option | Verdict |
| --- | --- |
| End a socket's turn at a short read | Landed first, for Windows. It left all the other ways, and is removed. |
| Read the clock after each client | A cost for every frame of a large pool. Not built. |
| Read it once after the round, and correct the dates if that took 50 ms or more | Chosen. |

A round in which nothing was heard excuses nothing, so a dead node is still noticed.

**Test.** `a_long_round_is_not_held_against_the_node`.
