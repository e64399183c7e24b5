# A session thread that was short of CPU time fell silent

**How it showed.** [Nodes with a third of the CPU time that they need](handshakes-pile-up-on-an-overloaded-node.md) lost most of their players, and [bystanders of a hot row](hot-row-on-a-busy-node-shuts-out-others.md) were dropped.

**Causes.**

1. A turn wrote at most 96 frames, however long it took and however many waited. With turns of 100 ms, 2,000 clients each heard from the node every two seconds.
2. A turn swept a fifth of the connections, so a heartbeat also waited five turns to be made.
3. Late acknowledgements made the clients repeat their calls, until the node's socket overflowed. The paths then fell back to TCP, which costs the node more. [Spacing](../spacing-frames.md) has that part.
4. The node did the key exchange for clients that had long left.

**The mend.** Frames that have waited 700 ms are all written before the thread reads anything else. A late sweep makes up the slices that it has missed. A connection that its client has closed gets no TLS handshake.
The first two were timed only together with spacing and with the third.

In these runs three voters shared one CPU, and played `steady.toml` with TLS for 15 s. The machine's load was about 100, and the audits were clean.

| | 0.4.0 | Now |
| --- | --- | --- |
| 5,000 players: healthy clients dropped | 3,487, 3,060 | 0, 0, and 0 with the bots of 0.4.0 |
| Calls refused | 28,713, 22,268 | 5,559, 0, 0 |
| The p99 of changes nearby | Many never came | 1.5 s in all three |
| 7,000 players, which is the load of the old report | Not run | None dropped, 36,177 calls refused, and 3.8 s |

An early form, with the bots of 0.4.0, still collapsed with 7,000. That pairing was not run again.

**Left open.** With far less time, nodes still lose their players. Three edges that shared one CPU, and were stopped for 30 ms of every 50, dropped 3,066 of 12,000 with that early form, and 2,739 with 0.4.0. That was not run again either.
Most clients of a starved node still give their own datagrams up, since it acknowledges their calls late.

The storm of 45 s on a hot row was not played again, since its script was not kept. Its known cause is the first above.

**Tests.** `no_client_of_a_starved_thread_waits_long_enough_to_give_its_node_up` and `a_starved_group_sends_a_bystanders_heartbeat_before_a_crowds_frames`, which had been expected to fail. No test covers the handshake.
