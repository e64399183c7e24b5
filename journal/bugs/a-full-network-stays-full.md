# A full network stayed full, and its node lost all players again and again

**How it showed.** On nine edges whose hosts withheld cores, [40,000 players were disconnected 84,258 times](../rationed-networks.md#in-turn-with-030).
It also shows on one machine, with `scripts/links/play.py --tls --far nodes --edges 3 --players 3000 --round-trip 2 --packets-per-second 20000`. That is room for 20 packets a second for each player, and the longest hold needs about 13.

**Cause.** We had blamed the new handshakes. A count of the packets on one edge's link showed that they come last:

1. The queue passes 350 ms before the ration has answered, since each cut waits for packets that have crossed it.
2. Paths give datagrams up. A frame then takes two packets, and clients that probe and repeat their calls sent up to 13 a second.
3. Only datagrams report to the ration. It hears nothing, takes the queue for gone, and returns to short holds.
4. The queue reaches a second and overflows. The feed stands in it too, so the edge stops serving and closes everyone. Others give it up for silence.
5. They all come back, and it begins again.

**The mend.** Ten times a second, a session thread looks at the queue that 32 of its clients meet, by their datagrams or by TCP's estimate once those were given up.
If the middle one has been over 150 ms for half a second, frames wait as long as they would queue, up to 250 ms. That hold halves each second once the queue is short, and more slowly each time that it ended too soon.

| Option | Result |
| --- | --- |
| A hold of 100 ms that follows the datagrams' reports | [Tried before](../full-networks.md#past-the-longest-hold-built-and-removed), in vain: the reports end when they are needed |
| Count every WebSocket | Not built. With few frames, TCP's late acknowledgements look like a queue, and a long hold would keep them so |
| Go by the node's own calls | Not built. A slow disk looks the same |

In one run each, the link also narrowed to 13,000 packets a second for 4 s. The machine was overloaded, and the new build also held frames [for a crowd](../returning-players.md#holding-frames-while-a-crowd-comes).

| | Before | After |
| --- | --- | --- |
| Healthy clients disconnected | 4,692 | 0 |
| The longest queue at a second's end | 999 ms, and it overflowed | 287 ms |
| Calls refused, of about 135,000 | 39,590 | 20,288 |

**A chosen hold is no longer lateness.** On separate machines, one machine of bots was starved. Their edge held frames for them, so it was judged late, and was relieved of 600 players a second, whose handshakes sank that machine.
0.3.0 never held frames long enough for that. A node's delay now counts a hold that it has chosen only up to 35 ms. So a node whose own network is full keeps its players, as it did in 0.3.0.

**Left open.** Players who never had datagrams do not count. By our estimate, a network with room for under 11 packets a second for each player cannot carry their calls and acknowledgements.

**Tests.** `a_long_queue_that_lasts_holds_frames_until_it_is_gone_and_makes_no_node_late` and the two after it, in the pacer.
