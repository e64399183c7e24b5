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
| QUIC streams | not measured | | |

Tuned TCP halves the wait at best, and needs settings on the player's machine that a game cannot make.

QUIC was not built. Its streams also ask again, which the second row bounds, and quinn's state machine alone had been measured
at 7 µs a frame, as much as a whole TCP write.

## One stream of bytes under the session

The plan was to number frames and calls, and to put the keys in the Welcome. That would have changed the session, the
protocol and each SDK's core. Instead, a WebSocket subprotocol turns each direction into one stream of bytes, and either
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

[The review](datagram-review.md) found two more faults. [Performance](../docs/performance.md#lossy-links) has the figures.

## Not built

Browsers still use the WebSocket alone: WebTransport is not built. The simulator does not carry its clients by datagram. The
path has its own simulated link in `crates/datagram/tests/links.rs`, and the outside check plays on it under faults.
