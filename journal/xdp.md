# How AF_XDP finds its way

## The problem

An operator had to type the device and two Ethernet addresses into a node's file, so nobody would. Every packet went to that one gateway. If it
was wrong or changed, all clients played over their WebSockets for good. [Datagram cost](datagram-cost.md#af_xdp) says why there is AF_XDP at all.

## Finding the next hop

| Option | Verdict |
| --- | --- |
| Reverse the addresses of incoming packets | Not built. They arrive by the socket, which does not show them |
| Ask netlink for each client's route | Not built. It follows policy rules, but is a question for each client, again and again |
| Mirror the tables by netlink | Not built. It needs a library for what two files in `/proc` show |
| Read `/proc/net/route` and `arp` four times a second | Kept |

No ARP is sent. A packet with no known hop goes by the socket, which makes the kernel look for the neighbour.

## Finding out whether packets arrive

The tables can be right and the packets lost, by a policy rule or a cloud's filter. The first design sent everything by AF_XDP, and went back to the socket when
the path failed. Each new try would then have stalled that player for 0.6 s, so it was not built. Instead a client starts on the socket, and only a padded
challenge takes the other way. Clients already echo any challenge, so no SDK changed. It is tried again after 2 s, then four times as late, up to 9 minutes.

With 300 players on veth pairs, a filter began to drop all AF_XDP packets in mid-run. Frames came by the socket again after 1.1 s, and by WebSocket
before that. The latest delivery took 700 ms, nobody was disconnected, and the audit was clean. No real card was tried.

A node that lacks the privilege or a queue now warns and starts. `--check` still refuses its file if not even one thread could send.
