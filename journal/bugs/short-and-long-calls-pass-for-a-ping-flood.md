# A client's own repeats were counted as pings

A model that tested the transports made 2,000 short calls and 2,000 of over 4 KiB a second, in turn, and flushed after each. On a clean link the client was closed for
"more than 1024 pings or fragments in a second" 8 times in 8 s, in release bb8e745 too.

**Cause.** Before a long message a client repeats by WebSocket what its datagrams may have lost. Those had come, so the piece brought no message, and the node counted each such piece as a ping.

| Option | Result |
| --- | --- |
| Do not count such pieces | Only reasoned about. Nothing would then limit a flood of them. |
| Excuse one before each message on the WebSocket | Only reasoned about. It would still count the calls that a stalled WebSocket brings after datagrams have. |
| Each message, by either carrier, pays for one such piece, saved up to 4,096 | Chosen. |

**Cost.** A player who has sent 4,096 messages may send as many useless pieces at once before the limit counts them.
This is no mend for [the loop](slow-polls-start-a-datagram-loop.md) that ended in the same close, whose repeats had no bound.

**Test.** `a_repeat_of_each_message_is_no_flood_but_repeats_without_end_are`, in the CLI's `sockets.rs`. Its first form sent 3,000 idle messages, and so met the limit on those. Its second passed without the mend, since it ended the connection before the count was judged.
The client that found it now commits 31,984 calls in 8 s and is never closed (one run).
