# The figures of bb8e745

These were the second release's figures with Emberfall, as the worst class's p99 in ms. "This version" means that release. [Performance](../docs/performance.md) has today's.

## Lossy links

    scripts/links/play.py workloads/steady.toml --tls --far players --round-trip 20 --loss 2 --seed S

This plays 1,000 Rust clients against default node files, with random loss each way below the sockets. Commit 292d10c ran on
three virtual machines of 8 cores, with the seeds 781 to 783. The second machine was slow: without any loss its p99 was 52.5.
The 0.1.0 column is from another day and machine.

| Round trip, loss | | Target | 0.1.0 | This version |
| --- | --- | --- | --- | --- |
| 20 ms, 2% | p99 | 50 | 253, 254, 257 | 44.5, 47.6, 38.7 |
| | p99.9 | 100 | 356, 573, 483 | 54.5, 61.7, 49.2 |
| | Bytes, against the last row's | 1.25 | | 0.99, 1.01, 1.01 |
| | Packets, likewise | 1.0 | | 0.95, 0.97, 0.97 |
| The same, polling 60 times a second | p99 | 60 | | 50.7, 50.7, 50.7 |
| 150 ms, 5% | p99 | 200 | 926, 909, 889 | 174, **237**, 179 |
| | Clients dropped | 0 | 1, 2, 2 | 0 |
| 20 ms, no loss, WebSocket | p99 | | | 32.0, 52.5, 35.8 |

The script spoils a link in other ways too. These are single runs of 12 s at 0d3f473, on a machine that other work overloaded. That commit
held frames about 5 ms longer, and a WebSocket without loss had a p99 of 36 ms.

| 20 ms away unless it says otherwise | Datagrams: p99 | WebSocket: p99 |
| --- | --- | --- |
| `--fades 2`: 2% loss in bursts of 10 ms | 49 | 262 |
| `--round-trip 150 --fades 5` | 198 | 803 |
| `--loss 2 --jitter 10`: up to 10 ms more each way, which reorders | 64 | 299 |
| `--loss 2 --repeats 5` | 51 | 262, without the repeats |
| `--loss 2 --link-mbit 40`, shared by all | 74 | 352 |
| `--loss 2 --udp-bytes-max 548`: every client stays on its WebSocket | 266 | 262, without the limit |

Without loss, datagrams took 0.71 of the WebSocket's bytes and 0.80 of its packets. With `--move`, all players change their address
at once, and none was disconnected. The latest delivery then took 0.74 s, or 0.96 s with 2% loss, and 1.06 s at 150 ms without loss.

Over that delayed link, with a TypeScript client in Node, one run each on the overloaded machine:

| | 100 ms | 300 ms |
| --- | --- | --- |
| Connecting, and a one-off query of 2 MB | 1.2 s | 3.5 s |
| Connecting, and a snapshot of 8 MB; the same in Rust | 1.9 s; 1.4 s | 4.0 s; 4.0 s |

At 300 ms and 5% loss, none of 40 quiet Rust clients and 40 TypeScript ones lost a live connection in three minutes.

### In a browser

    scripts/links/play.py workloads/steady.toml --tls --far players --round-trip 20 --loss 2 --seed S --tabs 20

This adds 20 tabs of headless Chromium 156 to the 1,000 bots, behind the same link, and 20 more with `websocketOnly`. Each tab watches
what one bot does, and makes 1.5 calls a second. Those calls are rejected on purpose, so they wait for earlier commits, and only their outcomes are logged.
Commit 6ffc06b ran with the seeds 703 to 705, on 16 cores of an overloaded virtual AMD EPYC machine, with the logs in memory.

| 20 ms, 2%: p99 | Target | Datagrams | WebSocket |
| --- | --- | --- | --- |
| A tab's own calls, of which a run has about 900 | 60 | 41.9, 44.2, 49.3 | 249, 259, 254 |
| The bots' changes, in the worst class; the bots use datagrams | 60 | 41.1, 41.2, 43.3 | 71.6, 77.1, 69.5 |

The goal of 40 is missed. An earlier run had its logs on the shared disk and its browser behind other work. Everyone's p99 was over 330
in it, that of the bots too.

## On separate machines

These runs use [`emberfall coordinate` and `work`](../docs/emberfall.md#on-many-machines), with TLS on every link, an MTU of 1,500 and default node
files. There were three voters of 6 cores and 27 edges of 4, which is 126 server cores, and 27 machines of bots. None was selected. They were
virtual AMD EPYC machines whose traffic went through a tunnel on their own cores, and a round trip under load took 2 to 5 ms. Clock offsets
may have moved a latency by up to 5 ms. This version dropped no healthy client, and refused calls only in overload.

### The peak

Unless a row names `peak.toml`, a run is `steady.toml` cut to 20 s: 40,000 players and 60,000 calls a second. Commit a4a4328 ran with the
seeds 601 to 622, and the rows marked * are of c8ef3d7.

| Condition | p99 | Above the middle plain run | Target |
| --- | --- | --- | --- |
| `peak.toml`, in its four phases * | **35.1, 37.9, 33.8, 36.9** | | 30 in all |
| None | **35.6, 46.3, 36.1, 35.8** | | 30 in all |
| None, with 15 edges: 78 server cores * | 43.3 | | 50 in all |
| None, with 0.1.0 and its default files | 27,108 clients dropped | | |
| Players are 20 ms away | 52.0 | | |
| The same, losing 1% of packets each way | 58.6, 56.3, 56.8 | 4 to 7 above the last row | 10 |
| Disks allow 3,000 operations and 125 MiB a second | 34.0, 35.6, 36.6 | up to 1 | 8 |
| Every sync takes 5 ms | 45.1, **48.6**, 42.5 | 7 to 13 | 12 |
| A standby pauses for 0.5 s in every 3 | **45.1, 45.3, 45.6** | 9 to 10 | 5 |
| One voter is 60 ms away, and begins as the primary | **49.7, 46.3**, 41.0 | 5 to 14 | 5 |
| Edges and their players are 80 ms away, losing 0.1%: CUBIC, BBR, CUBIC | 121, 128, 121 | 85 to 92 | 130 |
| The same at 0.02% and CUBIC: f8a0c5c, on other machines whose plain run had 37.6 | 118 | 81 | 95 |

In the plain runs p99.9 was 57 to 219, and a caller's own result took 15 ms at p50. The servers used 33 cores for 2.3 million frames a second.

In one run of f8a0c5c, the primary and nine edges were cut off from everything at once. Commits resumed in 213 ms, and the other players'
p99 was **59** against a target of 50. Those edges' players were live again after **3.2 s** against 2 s, and 98% of them resumed.

### A surge

`surge.toml` is 6 s at eight times the peak, here with `calm_share = 0.1`. Commit c8ef3d7 ran with the seeds 623 to 625. The writer is the
narrow part. In a run of steady rates with the same mix, it made 148,000 commits a second without refusing, and 178,000 at most.

| | Target | Measured |
| --- | --- | --- |
| p99 is back after the surge | 4 s | within 2 s |
| Commits, against the most that the steady rates gave | 80% | **77%**, 88%, 102% |
| A call's outcome at p99 | 500 ms | 324, 477, 299 |
| Calls refused of players who keep their usual rate | 5% | 1.2%, 3.3%, 0.3% |

### Five times the peak

`capacity.toml` cut to 20 s has 200,000 players and 300,000 calls a second. **It misses 50 ms by far, and this version refuses calls there.**
The voters had 8 cores and the edges 4, with an MTU of 60,000 and `peers.edges_max` at 7 to 10 on the voters. The bots had 100 machines.

| | Edges | Commits a second | Calls refused | Others' changes: p50, p99 |
| --- | --- | --- | --- | --- |
| Commit 292d10c, seed 651 | 120 | 291,000 | 5% | 125, 477 |
| The same, seed 652 | 120 | 254,000 | 18% | 180, 328 |
| 0.1.0 on other machines, with its budget set by hand | 100 | 297,000 | none | 52, 193 |

The primary's writer thread was 82 to 87% busy. With more edges, 0.1.0 once [reached 49 ms](figures-of-0.1.0.md#five-times-the-peak).

## One machine, against 0.1.0

These runs are `./run` with `steady.toml` cut to 10 s, on idle virtual machines of 32 cores of AMD's CPU family 25, which is slower
than family 26. Commit c7f889c ran in turn with 0.1.0, with seeds 1601 to 1603. Rows marked * are from a second
such machine, with seeds 1611 to 1613.

### Players on 8 cores, by transport

With `--server-cpus 0-7 --bot-threads 15` and no TLS, p99:

| Players | 0.1.0 | Datagrams, the default | The same over veth pairs | [AF_XDP](../docs/internals/datagrams.md#sending-by-af_xdp), over veth pairs |
| --- | --- | --- | --- | --- |
| 22,500 * | | | 60.2, 55.8, 55.3 | |
| 25,000 | 53.0, 51.2, 52.5 | 49.2, 50.4, 50.9 | | |
| 25,000 * | | 53.8, 51.2, 50.7 | | |
| 30,000 * | | | | 59.9, 47.1, 50.2 |
| 32,000 | 75.3, 75.8, 87.0 | 75.8, 78.8, 78.8 | 90.1, 100, 91.1 | |
| 39,000 | 102, 106, 119 | 109, 132, 107 | | 77.3, 80.9, 79.9 |

**On that machine the default transport holds about as many players as 0.1.0's**, and misses its target of 1.3 times. It takes a tenth more memory.
Its datagrams are always encrypted, and 0.1.0 played in the clear here. AF_XDP holds about 1.4 times the players of the socket on the
same link, and 1.2 times those of the socket on loopback. [The journal](datagram-cost.md) says where the time goes.
