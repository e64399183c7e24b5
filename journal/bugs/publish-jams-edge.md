# A large request or a burst jammed a narrow way to the primary

Found by models that checked a record of clients' requests (`publish-jams-edge`, `burst-jams-edge`, `burst-logs-out-edge`), tested the writer
(`publish-floods-its-link`), and put the cluster under stress (`surge-jams-standby-link`).

A module of 4 MB, sent through an edge on 8 Mbit/s, had not arrived after 45 s, and the edge had queued over 200 MB. One player's 12 MB of
calls on 4 Mbit/s logged out the edge's other players. A surge through a standby on 4 Mbit/s sent all its 1,100 players away.

**Cause.** Whatever shows that a node lives waited in one line with its calls, and nothing bounded that line in time.

- A request was one message, and after a change of route so were all of a connection's requests. Reports waited behind it, so the source
  forgot the edge after 1 s. The edge took another source, and its sessions sent everything again.
- A request without an outcome was repeated every 1 to 4 s, whatever its size.
- The lease was renewed only by an input, at the back of the line.
- A standby had no window at all, and took the queue that it had made for a fault of its link.

**Fix.**

- A request of 128 KiB or more crosses each link in parts, within the window, and shares it evenly with other calls. Its own connection sends
  nothing behind it, so no request overtakes another of its stream.
- A connection has at most 512 KiB on its way, in pieces that are cut between requests.
- The primary renews the lease of each node whose progress it hears. That word already passed the line at every hop.
- A standby has the edge's window, and limits its busiest players in the same way. Its receipts are the answers to pings on the bulk lane, which
  a primary of the last release gives too.
- The wait before a repeat grows with the request's size, and doubles while the link is full.
- Arriving bytes keep an edge on its source's list.

**Considered and not built.** Counting arriving bytes alone would have stopped the changes of source, but a module that takes over 10 s would still
have ended the lease, and the feed would have stalled for want of reports. Reports on the control lane would hide a bulk lane that is cut.
An urgent kind of input would lose its rank at the next relay, which does not read inputs.

**A wrong first draft** sent any large piece in parts. But a relay passes on its children's bundles, which are large when many calls are joined,
and later calls would have overtaken those. Reading the change showed it; only a node's own pieces and reassembled ones count as large now.

**Result,** on a very busy machine. The module of 4 MB is published in 5.0 s, with 4.2 MB carried, and another player waits 0.2 s at most. With a hand-over,
12 MB of calls on 20 Mbit/s take under 6 s and 13.8 MB. On 4 Mbit/s nobody is logged out, and the calm player's slowest call takes 2.8 s.
In the surge the standby always serves, and no calm player is sent away, though one waits 3.1 s.

**Cost.** One connection passes on about 512 KiB in the time of a commit: 6 MB/s at 80 ms. A large request that is lost without a change of route
is repeated later: 4 MB after 31 s. A standby with a full link now keeps its players and limits the busy ones, where it used to send all elsewhere.
A standby sends a ping for every 4 KiB of calls.

**Messages.** `Part` is new, and a byte after `Pong` says that a node knows it. A node of the last release is sent large requests whole.

**Not mended.** A link that suddenly grows over 100 ms longer can still pass for full under heavy load, now on a standby too.

**Tests.** These failed first, with the link narrow to the end: `a_large_request_crosses_a_narrow_link_once_while_calls_and_the_feed_go_on`,
`an_edge_is_fed_while_one_message_of_its_own_takes_seconds` and `a_standby_whose_calls_fill_its_link_says_so_and_goes_on_serving`. Written with the fix:
`the_writer_hears_of_a_node_while_a_long_line_of_calls_waits_there`, and in `sessions`
`a_burst_of_large_calls_goes_up_a_little_at_a_time_also_on_a_new_route`, `a_large_request_travels_alone_and_is_given_time_before_it_is_repeated` and
`repeats_get_rarer_while_the_uplink_stays_full`.
