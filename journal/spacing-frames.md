# Spacing each client's frames by its own queue

**The problem.** With twice the peak's players on separate machines, 5,099 healthy clients were dropped because "the node did not answer in time". A minority of players on a slow machine also fell seconds behind.

## Which timeout fires

An SDK gives its node up after 1.5 s in which no whole frame has come by datagram, and no byte by the WebSocket. A datagram that arrives behind a gap does not count.
`scripts/links/play.py --far some-players --packets-per-second 18000 --players 6000` puts a quarter of the bots behind one narrow link, and shows the drops on one machine. The link's counters gave this order of events:

1. The link's queue grows. No node answers that, because its ration and its longest hold both go by most of its clients.
2. Once a round trip takes 200 ms, both ends ask for their acknowledgements, every 24 ms, since their estimates of the round trip are still those of the empty link. A late call so costs about 20 packets.
3. The queue overflows. Each lost frame is reported every 25 ms, and each report has it sent twice more.
4. After about 0.6 s the paths give datagrams up. On TCP a frame takes two packets, and a lost one holds up all others for a timeout that has grown with the queue.
5. Clients suspect their nodes, and then give them up. Their handshakes fill the link, which stays full for seconds after the load has gone.

So the queue must stay under about 200 ms, and must not overflow.
