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

## With shared sending

These ran in turn with afed090d, on otherwise idle VMs of 32 cores (EPYC, family 25), with phases of 12 s and clean audits. Each build had its own runner and bots. A star marks a phase in which the host took 0.5 to 3.5 cores.

    scripts/frame-cost.py target/release/emberfall run workloads/peak.toml

| p99, ms | afed090d | dc85b716 |
| --- | --- | --- |
| `peak.toml`, by phase | 57, 48, 63\*, 105\* | 42\*, 49\*, 40\*, 37 |
| | 44, 85\*, 50, 51 | 34, 48\*, 33, 33 |
| | 50, 56, 86\*, 55 | 68, 37, 37, 38 |
| `action.toml` | 253\*, 98, 149 | 28, 24, 50 |

The worst phases' medians give 0.57, and the unstarred phases' 0.72. **So 0.55 is missed.** The 68 and the 50 each came of a brief stall that also delayed own results, and that we did not trace: their median seconds had 35 and 25.

| In those runs | afed090d | dc85b716 |
| --- | --- | --- |
| Payload bytes a delivery: the steady phase; `action.toml` | 16.8; 21.0 | 9.4; 12.5 |
| The bots' µs a frame, as the median of unstarred phases | 11.5 | 9.1 |
| Packets that a player sends in a second at the peak | | 3.5 to 4.0 |

    scripts/frame-cost.py target/release/emberfall run workloads/steady.toml --server-cpus 0-7 --veth --transport datagrams|xdp --players N

| Players on 8 cores | Sockets: 5310df02 | afed090d | AF_XDP: 5310df02 | afed090d |
| --- | --- | --- | --- | --- |
| 14,000 | 20.6 | | | |
| 22,000 | 27.9 | 37.4 | 21.5 | |
| 26,000 | 41.2 | | | |
| 30,000 | 48.4, 43.3, 49.7 | 59.6 | 25.5 | 30.0 |
| 33,000 | 50.9 | | 36.4 | |
| 36,000 | | | 46.6, 62.7\* | 45.3 |
| 40,000 | | | 56.1, 48.1 | |

Against SpacetimeDB's 5,000, from another day and machine, sockets hold 6 times the players with little to spare. AF_XDP's 8 times held in one run of two.
With 30,000 players a session thread took 7.1 to 8.1 µs a frame by sockets, against 7.8, and 4.2 by AF_XDP, against 3.8. With 36,000 that was 4.9 against 4.0. Packing still cancels what sending gained.

In `cargo bench -p worldkeep-client -- 20`, the medians of 15 runs without sockets were 6.4 million deliveries a second against 8.2. That is 0.78, where 0.8 was the aim.
