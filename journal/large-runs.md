# Five times the peak, and a thousand machines

## The first question

`capacity.toml` needs about 400 cores for its bots alone, so one machine cannot play it. Its last two tries refused 5 to 78% of the calls, and neither had a profile.
With default files, three voters and 59 edges of 8 cores: which part gives way first? The suspects are the writer, an edge's committed thread, and a standby's link, which
carries the whole log 30 times. The same machines then play with a smaller `peers.edges_max`, which tells the last from the others.

## The second question

Those runs spent 23 to 33 ms of each call on links whose least round trip is 2 ms, and such links had been given BBR. On one machine links have no delay to speak of.
So, at the peak and an MTU of 1,500, with 12 edges of 8 cores: how much of that time is BBR's, how much the frames' queue in the edges' networks, and how much the number of messages between nodes?

## The third question

These machines' tunnels join the packets for one peer. With a thousand machines, an edge has dozens of peers and each gets few packets. Before that run is paid for: can an edge of 4 cores serve
1,000 players on 24 or 48 machines of one core, and can such a machine keep time? Two edges answer that.

## The fourth question

An edge's network stalled at about 150,000 frames a second, and never under 90,000. So five times the peak should have 119 edges of 4 cores, not 59 of 8. Can such an edge also apply 300,000 commits a second?
And is a standby better off feeding 12 of them than 32? Only the full size has both that rate of commits and that many edges.

## The fifth question

With 119 edges the tree collapsed, and a standby now feeds fewer when its network is full. Does that hold on a real network, and through the loss of the primary?
`action.toml` with 20,000 players makes as much log as five times the peak, so 60 small edges and a third of the cores can tell.
