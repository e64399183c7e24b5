# A session thread that was short of CPU time fell silent

**How it showed.** [Nodes with a third of the CPU time that they need](handshakes-pile-up-on-an-overloaded-node.md) lost most of their players, and [bystanders of a hot row](hot-row-on-a-busy-node-shuts-out-others.md) were dropped.

**Causes.**

1. A turn wrote at most 96 frames, however long it took and however many waited. With turns of 100 ms, 2,000 clients each heard from the node every two seconds.
2. A turn swept a fifth of the connections, so a heartbeat also waited five turns to be made.
3. Late acknowledgements made the clients repeat their calls, until the node's socket overflowed. The paths then fell back to TCP, which costs the node more. [Spacing](../spacing-frames.md) has that part.
4. The node did the key exchange for clients that had long left.

**The mend.** Frames that have waited 700 ms are all written before the thread reads anything else. A late sweep makes up the slices that it has missed. A connection that its client has closed gets no TLS handshake.
The first two were timed only together with spacing and with the third.

CPU

**Left open.** LEFT

The storm of 45 s on a hot row was not played again, since its script was not kept. Its known cause is the first above.

**Tests.** `no_client_of_a_starved_thread_waits_long_enough_to_give_its_node_up` and `a_starved_group_sends_a_bystanders_heartbeat_before_a_crowds_frames`, which had been expected to fail. No test covers the handshake.
