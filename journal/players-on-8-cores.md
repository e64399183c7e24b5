# Players on 8 cores

How many players hold a p99 of 50 ms with all servers on 8 cores, against SpacetimeDB 2.20 over the same link? Tens of thousands of bots need the other 24 cores of an idle machine.

The peer was built from its 2.20.0 source with Rust 1.95 and its release settings, without JavaScript, and ran with the best settings known. Both sides had veth pairs whose receiving half ran on
the bots' CPUs. These are single runs of 8 to 10 s on an EPYC of family 26, with clean audits. Worldkeep was a build from just before packed frames.

| | Players: p99 in ms | The host took (cores) |
| --- | --- | --- |
| SpacetimeDB, logging to the disk | 5,000: 45 | 0 |
| SpacetimeDB, logging to memory | 6,500: 7,373 | 1.4 |
| By sockets, logging to memory | 28,000: 79; 32,000: 72 and 82 | 1.5 to 1.9 |
| By AF_XDP, logging to the disk | 46,000: 133 to 136 | 0 to 1.5 |
| By AF_XDP, logging to memory | 44,000: 102 to 163 | 0.8 to 1.6 |

Three voters' syncs seemed slow on that disk, which is why the later runs logged to memory. **Neither 6 nor 8 times was shown**, and no run of ours there held 50 ms.
Six session threads get 5.1 to 5.7 of the cores. The three copies of the world and their links take 1.7 to 2.3, and the session thread that shares its CPU with them decides p99.

Later, e3f4afbe ran in turn with afed090d on an EPYC of family 25, once each for 7 s, while the host took 1 to 6 cores. It has packed frames, whose cost cancels what sending had gained.

| p99 in ms; a session thread's µs for a frame | afed090d | e3f4afbe |
| --- | --- | --- |
| 26,000 players by sockets | 81; 10.5 | 84; 10.4 |
| 34,000 by AF_XDP | 95; 5.8 | 66; 6.1 |
| The peak's worst phase, on all 32 cores and loopback | 124; 12.3 | 57; 11.5 |
