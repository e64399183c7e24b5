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

## The earlier comparison

Commit bc2737f, 0.1.0 and SpacetimeDB 2.8.3 ran in turn on the same 8 cores of a machine of family 26, with `--server-cpus 0-7 --bot-threads 15`.
**Other work kept that machine three quarters to fully busy**, which slowed all three.
Each cell has the p99 with seeds 1622 to 1624, or the one seed that is named.

| | Players | p99 | With more players |
| --- | --- | --- | --- |
| SpacetimeDB | 3,500 | 83.1, 38.8, 47.7 | 84.5 with 4,500 (1622); 223 with 5,000 and 4,280 with 6,000 (1621) |
| 0.1.0 | 22,000 | 58.1, 47.6, 54.8 | 193 with 27,000 (1622); 55.8 with 25,000 and 69.6 with 30,000 (1621) |
| The default transport | 22,000 | 50.2, 33.3, 43.3 | 70.1 with 27,000 (1622); 50.2 with 25,000 and 65.3 with 30,000 (1621) |
| AF_XDP, alone in using veth pairs | 31,000 | 62.0, 49.7, 53.2 | 60.4 with 35,000 (1621) |

That is about 6 times SpacetimeDB's players, and 8 with AF_XDP. But the load cost SpacetimeDB more: it raised 0.1.0's ratio too, from the 5
of an idle machine to nearly 6. So the targets of 6 and 7 times are not shown to be met.

## The peak before and after packing

On a quiet host of 32 cores, bb3fe41e's worst phase was 37.4 ms against afed090d's 55.0, with 8.7 to 9.1 µs a frame. On another, a72b044e had 45, 61 and 69 against 56, 119 and 58, with about 10 µs.
The two were not run in turn. Packing is about 4 ms of the difference, and [uneven threads](shared-sending.md) as much or more.
