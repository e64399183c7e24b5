# Datagrams beside the WebSocket

## The problem

With players 20 ms away, p99 was 29 ms without loss and 250 ms at 2%, on an idle cluster. A player calls 1.5 times a second,
so nothing follows a lost call to reveal the loss, and it waits for TCP's 200 ms timer. Everyone who watches it waits too.

## The options

| Option | p99 at 20 ms and 2% | At 150 ms and 5% | Source |
| --- | --- | --- | --- |
| TCP | 250 to 257 | 827 to 926 | measured |
| TCP with a least timeout of 20 ms, quick acknowledgements and thin-stream timeouts, on both ends | 108 to 174 | 705 to 741 | measured |
| UDP that only asks again | 70 | 497 | an earlier model |
| The same, with each call sent three times | 59 | 438 | the model |
| Every packet repeats all that is unacknowledged | 40, at twice TCP's bytes | 204, at three times | the model |
| Copies of calls, and frames that ride in one to three later packets (kept) | 42 to 49; 74 and 105 on a busy host | 175 to 200; 338 on a busy host | measured |
| QUIC streams | 102 to 107 | 586 to 602 | [measured later](browser-datagrams.md#quic-streams-instead) |

Tuned TCP halves the wait at best, and needs settings on the player's machine that a game cannot make.

QUIC was not tried at first. Its streams also ask again, which the second row bounds, and quinn's state machine alone had been measured
at 7 µs a frame, as much as a whole TCP write.

## One stream of bytes under the session

The plan was to number frames and calls, and to put the keys in the Welcome. That would have changed the session, the
protocol and each SDK's core. Instead, an option of the WebSocket turns each direction into one stream of bytes, and either
carrier may bring any piece of it. The session sees the same messages in the same order, so no promise needed a new argument.
Splitting a large frame, filling a gap and falling back in mid-game are then one operation: send this range again.

The price is that the path lives and dies with its WebSocket. A reset ends both, and the client resumes.

## What failed

- **A thin link was flooded by its own checks.** On 48 kbit/s the queue delayed the answers, the node challenged again with
  1,200 bytes, and a failure made it forget the least round trip, so the queue looked like distance. Challenges on an open
  route are now small and limited in rate, the least round trip is kept, and a growing queue hands over to the WebSocket.
- **A least round trip that never rose** left the copies off for good once a route grew longer. It is now taken over 30 s.
- **Three copies of a call were not enough for p99.9.** One run in three had 268 ms where the others had 48 and 77. At 2%, about
  one call in three runs loses all three copies, and it then waited 240 ms for the question that follows a missing
  acknowledgement. One call to the market reaches enough watchers to set p99.9. A test showed that wait, and a fourth copy
  after 60 ms cut it to 60. On a short link the acknowledgement comes first, so the copy is seldom sent.
- **Copies at 0, 4 and 12 ms**, the model's choice, need a timer that a game which polls once a frame does not have. The
  first two now leave together. Loss in bursts will take both more often.
- **The saving in CPU was overestimated.** A bare UDP write costs a quarter less than TCP's, but the whole server saved 1 to
  13% for each frame, with 70% of the players on datagrams. Views, outboxes and three copies of the world cost the same on either.

[The review](datagram-review.md) found two more faults. [Performance](figures-of-bb8e745.md#lossy-links) has the figures.

## Where the tail comes from

At 2% loss, p99 is about the median wait of a lost frame, which is the time to the next one. The real path was played over the
simulated link of `crates/datagram/tests/links.rs`, with 60 frames a second, in 300 runs of 30 s. Each cell has the added wait
in ms at p99 and p99.9, and then the packets a second. A fade is 10 ms in which all is lost.

| Copies that leave alone | 20 ms, 2% | The same in fades | 150 ms, 5% | The same in fades |
| --- | --- | --- | --- | --- |
| After 20, 40 and 60 ms, as at first | 13, 20; 88 | 20, 46; 89 | 20, 82; 97 | 150, 223; 99 |
| The first always after 12 ms, the second after 30 | 12, 15; 100 | 20, 39; 100 | 12, 60; 112 | 149, 206; 115 |
| One after 16, or two after 10 and 20 | 13, 20; 93 | 20, 43; 94 | 10, 41; 126 | 150, 221; 131 |
| One after 20, or two after 12 and 40; the last counts only after half of its delay (kept) | 11, 20; 91 | 14, 30; 91 | 12, 34; 110 | 26, 142; 112 |

I expected an earlier timer to lower p99 at 2%. It takes off a millisecond for 14% more packets, which is more than a WebSocket
sends. What helped was spacing: copies that rode in the next packets were often within one fade of the original. The price is 11%
more bytes at 2% loss. Fades of 30 ms at 150 ms still add 183 ms at p99. The copy of a full packet used to wait for a ride that
could not come; it now leaves sooner, which took the 97th percentile of large frames from 18 ms to 5 for no more packets.

## Thin links, again

With 1,000 players behind 40 Mbit/s and 2% loss, on a busy host, p99 was 766 ms, against 379 on WebSockets. Copies came back at
the first round trip without a queue, and built it again. On the simulated link at 64 kbit/s, pauses that double took the median
wait from 55 ms to 13, and the 90th percentile from 266 to 65. Without any copies they were 11 and 35.

- Pausing at one slow round trip took jitter for a queue: with 30 ms of it each way, p99 went from 30 ms to 206. It now takes two.
- A pause without any copy made a passing spell of delay costly at 150 ms and 5%. One riding copy in every pause cured that, but took
  the median at 48 kbit/s from 28 ms to 111. Only the first pause has it now.
- At 48 kbit/s, where the frames alone take about three quarters of the link, p99 is 1.4 s with or without copies. That is not solved.

## A change of address

The node learns of it from the client's next acknowledgement, within 200 ms. If none is due or it is lost, the client's probe at
600 ms used to meet a node that had just given up and was resting. The rest now applies only to the address that failed. Two
round trips would need a client that asks sooner, which costs packets whenever a world is quiet.
