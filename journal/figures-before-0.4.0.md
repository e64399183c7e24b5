# The figures of 0.2.0 and 0.3.0, and those taken on the way to 0.4.0

These are the manual's two pages of figures, as they stood before 0.4.0 was measured. [Performance](../docs/performance.md) and [Benchmarks](../docs/benchmarks.md) have today's.
Under "Performance", "this version" means unfinished code of 0.4.0. Under "Benchmarks" it means 0.2.0. The commit afed090d is 0.1.2.

## Performance

These are the figures of the example game, [Emberfall](../docs/emberfall.md). Latency runs from the moment a call was due to the moment another player's cache shows it.
Unless a table says otherwise, a figure is the p99 in milliseconds of the slowest kind of change, and a cell lists every run. All runs had three voters with real syncs,
WebAssembly logic and a clean audit. The sections up to "On one machine" are of this version, and that section's first table is of 0.3.0. The others are of 0.2.0, and afed090d is the release before that. [Benchmarks](../docs/benchmarks.md) times single features.

### When a node fails

    ./run workloads/steady.toml --tls --faults 1 --fault-roles standby,primary,edge --fault-kinds kill,cut,pause

Three voters, one edge and 40,000 bots shared 32 cores. These are three runs near 0c57adc4, in milliseconds. No call was refused and no client dropped. [The journal](returning-players.md) compares them with earlier code.

| Fault | Until the last cache is live (the target is 1,500) | The other players' p99 (the target is 100) |
| --- | --- | --- |
| A standby is killed | 1,565, 1,450, 2,507 | 92, 113, 99 |
| The primary is cut off | 2,556, 3,277, 2,605 | 289, 266, 303, which includes the election |
| The edge is paused | 2,212, 2,245, 3,113 | 111, 94, 115 |

Once all served again, the worst second had 1.6, 1.5 and 1.5 times the p99 before, where the target is 1.25. When [everyone reconnects at once](../workloads/everyone-reconnects.toml), the p99 with nobody left out was 3,998, 4,014 and 3,539.

### The cost of a commit

These are from `./bench width`, which injects calls in the nodes while clients watch. The versions ran in turn on 32 cores. The earlier commit has the speed of 0.3.0. The host withheld 66 s of CPU time from this version's first run. The last row is from an earlier sitting, at 722ee9ae.

| | 5655e407 | This version, at fbc37979 |
| --- | --- | --- |
| The busiest thread that applies or routes, in ns for each commit of an action game with 10,000 viewers | 3,742, 4,369, 4,182 | 2,348, 2,108, 2,101 |
| The writer's thread, in ns for each call of that game | 2,613, 3,320, 3,127 | 2,633, 2,280, 2,313 |
| The most commits a second, in thousands | 393, 372, 370 | 455, 497, 409 |

### Views by position

`./bench views` and `./bench logic` time a grid on one core, with 3,000 viewers and 20,000 monsters.

| In µs | With a grid | With cells that the game keeps by hand |
| --- | --- | --- |
| A node's work for a player's step | 1.2 with `NEAR`, and about 330 with an exact box | 0.93 |
| Its work for a row of a tick | 0.61 | 0.38 |
| Logic's step, with a search of one cell's radius | 9.7 | 13.9 |

### The peak on separate machines

These are single runs of `peak.toml` with phases of 10 s, TLS, three voters of 6 cores, and default files but for the limit on connections from one address. The machines were taken as they came,
and in each run 7 to 15 of the 42 lost 0.9 to 3 cores to their hosts. **The target of 50 is missed, and no gain over 0.3.0 is shown.** [The journal](parts-of-the-peak.md) divides the p99 into its parts.

| Edges, and MTU | Version | The worst phase | The first second | Own results | The clocks' error |
| --- | --- | --- | --- | --- | --- |
| 19 of 4 cores, 60,000 | This version | 197 | 160 | 193 | 6 |
| The same | 0.3.0, in turn | 114, 303 | 297, 208 | 92, 303 | 4, 6 |
| 19 of 4 cores, 1,500 | This version | 221, and 67 clients were dropped | 185 | 217 | 8 |
| 9 of 8 cores, 60,000 | This version | It collapsed, with 84,258 disconnects | 1,130 | | 9 |

### On one machine

    ./run workloads/peak.toml      # 40,000 players, 60,000 calls a second
    ./run workloads/action.toml    # 10,000 players, 150,000 calls a second

The servers and the bots shared a virtual AMD EPYC machine of 32 cores, and the versions ran in turn. The goal of 20 ms is missed, and so are 50 ms.

| On a busy host | 0.2.0 | 0.3.0, at 807405b1 |
| --- | --- | --- |
| The peak's worst phase | 13% of calls refused, 101, 133 | 101, 54, 132 |
| `action.toml` | 177, 75, 191 | 303, 94, 56 |

That host withheld more CPU time from 0.2.0, so these runs show no gain. [Quieter ones](last-check-of-the-mends.md#what-the-mends-cost) suggest that 0.3.0 is a few milliseconds slower.
The next had a quieter host, and each phase was cut to 12 s.

| | afed090d | 0.2.0, at dc85b716 |
| --- | --- | --- |
| The peak's worst phase | 105, 85, 86 | 49, 48, 68 |
| Only the phases in which the host withheld under half a core | 44 to 57 | 33 to 38, and once 68 |
| `action.toml` | 253, 98, 149 | 28, 24, 50 |
| Payload bytes for each change that a player receives, at the peak | 16.8 | 9.4 |
| The same in `action.toml` | 21.0 | 12.5 |
| Server cores for 8,000 players, and their p99 | 7.3 at 11 ms | 4.2 at 20 ms |

At the peak the servers use 14 cores, and a player sends up to four packets a second.
When [everyone reconnects at once](../workloads/everyone-reconnects.toml), latency is back to its level after 5 to 6 s (three runs of 6681ad61).

Worldkeep holds frames to save cores, so small worlds wait longer than they did. With 10,000 players, p99 was 31, 33 and 20 ms on 5 to 7 cores, where the first version, f74b369, had 17, 20 and 21 on 10 to 11.

A rolling restart at the peak (`--rolling-restart`, e839f9cc) delayed a change by over 250 ms for 48%, 42% and none of the players. Only the last run had a quiet host.

### Against SpacetimeDB

    ./run workloads/steady.toml --server-cpus 0-7 --veth --players N [--transport xdp]

This keeps all three voters on 8 cores of such a machine. The runs are of 5310df02.

| Players | By sockets, the default | By [AF_XDP](../docs/internals/datagrams.md#sending-by-af_xdp) |
| --- | --- | --- |
| 14,000 | 20.6 | |
| 22,000 | 27.9 | 21.5 |
| 26,000 | 41.2 | |
| 30,000 | 48.4, 43.3, 49.7 | 25.5 |
| 33,000 | 50.9 | 36.4 |
| 36,000 | | 46.6, 62.7 |
| 40,000 | | 56.1, 48.1 |

![Latency by number of players on 8 cores](p99-by-players-of-0.2.0.svg)

On 8 cores and the same kind of link, SpacetimeDB 2.20 had 45 ms with 5,000 players, and 7 s with 6,500. So by default Worldkeep holds five to six times as many at 50 ms.
Take that as rough. SpacetimeDB's are [two single runs](players-on-8-cores.md), from another day and a newer machine, whose host withheld 1.4 cores from the second. The set-ups also differ:

- SpacetimeDB ran as one unreplicated node with public tables, and its timers were not scored. Worldkeep ran three voters, and enforced who may see a row.
- We wrote its version of the game and its bots, and built it from source with its release settings. Its makers might do better.
- Each of its rows carried an 8-byte time for scoring, where Worldkeep tags the transaction with 4 bytes.

### Lossy links

    scripts/links/play.py workloads/steady.toml --tls --far players --round-trip 20 --loss 2

With 1,000 Rust clients that are 20 ms away and lose 2% of packets each way, two runs on an idle machine gave 36 and 41 ms. One run of afed090d gave 36.

### On separate machines

These are single runs of [`emberfall coordinate`](../docs/emberfall.md#on-many-machines), with TLS and default node files but for the limit on connections from one address.
The machines were virtual and shared, and their traffic went through tunnels on their own cores. The MTU was 1,500 on the thousand machines, and otherwise 60,000.
From 100,000 players on, the voters were the quickest three of 62 machines. afed090d was not compared. [The journal](large-runs.md) has each run's commit, CPU use and clock error.

| Workload | Server cores | p99 | Calls refused |
| --- | --- | --- | --- |
| The peak, by phase | 96 | 41, 43, 47, 51 | none |
| The same | 48 | 70, 71, 65, 73 | none |
| The same on 1,000 machines, with the primary's power cut | 184 | 54, 50, 53, 56, give or take 27 for the clocks | none |
| `action.toml` with 20,000 players | 88 | 125 or more in each second | 3.2% |
| `capacity.toml` with 100,000 players | 496 | 102 | 62 calls |
| With 150,000 | 496 | 70 | none |
| With 200,000 | 496 | 1,327, and 5,176 clients were disconnected | 0.01% |

**Worldkeep does not hold 200,000 players.** Two earlier runs of that size collapsed, which led to a mend. When the primary's power was cut at that size, commits resumed after 175 ms,
but 22% of calls were refused for the remaining 23 s. At the peak, commits resumed after 219 ms, and only that one second was slow.

At the peak, 1,000 player-hours take 0.7 core-hours in the nodes' processes, on 2.5 rented ones. They take 14.5 GB on the wire, counting both ways and all headers (near e3962299, with an MTU of 1,500).

Surges, slow disks, far voters and browsers were last measured with [an earlier release](figures-of-bb8e745.md).

## Benchmarks

`./bench [NAME...]` prints one JSON line `{"name", "value", "unit"}` for each figure, and fails on a wrong answer.
`./bench --help` lists the names. Emberfall's own runs are in [performance.md](../docs/performance.md).

This version and the last release, afed090d, took turns on a virtual machine with 32 AMD EPYC cores and a shared host.
Unless a section says otherwise, three voters and their clients shared 8 cores, while other benchmarks used the rest.
**Each figure is the worst of three runs, with the best in brackets.**
The journal has [every run](benchmarks-of-0.2.0.md), and [the figures of earlier releases](benchmarks-of-earlier-releases.md).

### `transfers` and `sdks`

In `transfers`, 64 clients with 40 calls in flight each move money between 100,000 accounts, and every balance is then checked.
In `sdks`, one client does so. Here and in `features`, this version is commit ff6e7663, and the host took 2.6 cores from one run of afed090d.

| Calls a second | afed090d | This version | Its p99, ms |
| --- | ---: | ---: | ---: |
| `transfers` | 359,000 (373,000) | 393,000 (437,000) | 13 (9) |
| Rust, one call at a time | 880 (1,020) | 746 (856) | 2.2 (1.7) |
| Rust, 256 in flight | 92,000 (129,000) | 114,000 (120,000) | 4.1 (3.9) |
| TypeScript, one at a time | 722 (791) | 658 (789) | 5.4 (4.2) |
| TypeScript, 256 in flight | 66,000 (96,000) | 74,000 (90,000) | 6.7 (5.5) |

### `features`

Ten callers keep 200 calls in flight each for a second, and twenty watchers must get exactly the changes that are due.
**`rules` is about a third slower than in afed090d.**

| Thousands of calls a second | Each call | afed090d, 10,000 rows | This version | afed090d, 10 million rows | This version |
| --- | --- | ---: | ---: | ---: | ---: |
| `ranges` | moves a row in one of 10,000 ranges | 191 (200) | 213 (246) | 105 (121) | 133 (150) |
| `boxes` | moves a row in one of 10,000 boxes | 194 (202) | 226 (230) | 114 (126), two runs | 139 (161) |
| `top-100` | takes a row in or out | 137 (153) | 140 (179) | 99 (132) | 106 (122) |
| `joins` | does so through a join | 136 (167) | 116 (164) | 101 (122) | 86 (127) |
| `rules` | grants or withdraws ten rows | 106 (133) | 73 (86) | 81 (134) | 64 (73) |
| `events` | emits one | 364 (601) | 566 (636) | 217 (639) | 556 (598) |
| `timers` | sets one that moves a row | 114 (125) | 121 (153) | 76 (112) | 98 (110) |

At 10 million rows, changing a query takes at most 0.51 ms at p99. Publishing code or adding a column takes up to 0.2 s, and holds other calls for up to 15 ms.
A job visits every row in 42 s, and holds them for up to 65 ms.

### `abuse`

1,100 players make 5,000 calls a second, while one more misbehaves on one connection and then on 1,000.
The figures are the p99 of **the other players' calls**, in ms, which is under 4 without an abuser. This version had two runs, at commit 610029ee.

| The abuser | afed090d, one connection | This version | afed090d, 1,000 | This version |
| --- | ---: | ---: | ---: | ---: |
| Follows units with views of 40,000 rows | 119 (96) | 4.6 (4.4) | 84 (9.2) | 8.2 (8.0) |
| Watches unindexed rankings | 4.3 (3.3) | 3.2 (3.2) | 15 (13) | 9.2 (7.9) |
| Reads 290,000 rows | 7.8 (6.2) | 6.2 (6.2) | 8.3 (7.9) | 7.6 (7.5) |
| Makes calls of 1 to 2 ms | 6.1 (5.8) | 5.7 (5.4) | 6.8 (6.3) | 7.4 (7.2) |
| Watches wide joins | 4.1 (3.6) | 7.5 (5.7) | 7.8 (5.5) | 8.4 (7.6) |
| Keeps replacing 2,500 ranges | 5.4 (4.8) | **13 (13)** | 5.2 (4.8) | **20 (19)** |

Ten more kinds ran only on a [fuller machine](benchmarks-of-0.2.0.md). Seven of them reached at most 35 ms, and noise spoiled the other three.
[Security](../docs/guide/security.md) says what an abuser can still do.

### `size`

This times an operator's tasks on one large table, while a player makes calls. Three voters and an edge had the whole machine. `size/100` takes 100 million rows, and 70 GB.
The first and last columns are from [earlier runs](parallel-loading.md), in which a separate script timed afed090d.

| Seconds | afed090d, 20 million rows | 610029ee, 20 million | 412a6f1d, 100 million, one run |
| --- | ---: | ---: | ---: |
| `voter_restart` | 3.8 (3.3) | 1.2 (1.1) | 4.2 |
| `empty_voter` | 5.7 (4.2) | 1.3 (1.1) | 4.7 |
| `backup` | 5.8 (3.5) | 1.2 (0.9) | 6.3 |
| `new_edge` | 3.1 (3.1) | 0.9 (0.8) | 2.9 |
| `cold_start` | 6.4 (5.9) | 2.4 (2.2) | 7.8 |
| `restore` | 12.3 (10.4), two runs | 3.9 (3.7) | 14.5 |

A call waited at most 24 ms at 20 million rows, and 88 ms at 100 million.

### `writer` and `caches`

`writer` runs Emberfall's mix on 3 million rows. `caches` times how fast each SDK applies changes. Both go by CPU time, and had 4 cores each.
This version had two runs, at 610029ee. **On that busy machine the writer missed its target of 400,000.**

| Thousands a second | afed090d | This version |
| --- | ---: | ---: |
| Calls in WebAssembly | 285 (405) | 350 (355) |
| Calls in native code | 362 (436) | 465 (478) |
| Calls replayed | 940 (1,452) | 1,497 (1,615) |
| Rust's deliveries, through sockets | 825 (959) | 852 (1,108) |
| TypeScript's changes, with a `u32` key | 1,362 (1,699) | 1,353 (1,385) |
| The same with a random `u64` key | 918 (1,270) | 743 (786) |

### `sweeps` and `width`

`sweeps` runs timers that each move some of 250,000 rows. `width` finds the most that three voters commit while 1,000 clients watch on an edge.
These figures are from another machine of 32 cores. The journal compares [calls](wider-writer.md) and [ticks](wider-ticks.md) with afed090d's.

| Thousands a second | The writer alone, 6d884507 | `width`, 8a7ae4e5 |
| --- | ---: | ---: |
| Calls of the mix | 471 (583) | 348 (473) |
| Rows in key order, 10 to a tick | 1,095 (1,708) | 1,040 (1,220) |
| 5,000 to a tick | 2,345 (3,465) | 2,180 (2,470) |
| Rows at random, 10 to a tick | 1,362 (1,578) | 990 (1,150) |
| 5,000 to a tick | 2,356 (2,439) | 1,900 (2,090) |

### `width/action` and `deliveries`

Both play the mix and the ticks of `action.toml` on three voters and an edge. They fail unless every viewer stays connected, and ends with exactly the avatars, monsters and
resources around it. `width` ends by running `width/action`.

`width/action` has 40,000 players, of whom 10,000 watch on the edge. It sends 150,000 calls a second, a quarter of the game's pace, and slows the ticks to match.
The pace is fixed because larger batches make each commit cheaper. It reports the CPU of each kind of thread for a commit. Its last two figures are
`busiest-applier`, the edge's busiest thread apart from the session threads and the replica, and `writer`, the primary's writer for each call, ticks included.

`deliveries` has 4,000 players at the full pace, who all watch, and the edge holds each frame for 30 ms. It divides the clients' CPU time outside the kernel by their deliveries.
That covers unpacking, the cache and the client's own work on each datagram, but not the bots' play or scoring.

For other sizes, paces and workload files, see `target/release/emberfall-writer-bench --help`.

### `outgoing`

Calls send [HTTP requests](../docs/guide/outgoing-http.md) to a local host. This is one run near commit c956f2e9, on 12 cores of a busy machine.

| Requests | A second | p50 and p99 until the answer, ms |
| --- | ---: | ---: |
| 100 bytes | 7,300 | 4.8, 13 |
| 100,000 bytes | 700 | 8.2, 17 |
| Beside 100,000 for a dead host | 10,600 | 3.7, 7.0 |

### `frames`

This [packs](../docs/internals/packed-frames.md) what a player of three made-up games is sent. The figures are for one delivery, at commit 4abccadd, on a busy machine.

| Game | Plain bytes | Packed bytes | Packing, ns | Unpacking, ns |
| --- | ---: | ---: | ---: | ---: |
| `grid`: small integers | 18.5 | 9.4 | 78 | 45 |
| `arena`: floats, identities and chat | 35.1 | 13.9 | 180 | 54 |
| `swarm`: 1,000 rows at once | 7,574 | 4,088 | 30,000 | 12,000 |

### Not run on this version's final code

`ticks`, `item`, `http`, `clients`, `logic` and `views` were not run. Nor were the queued `writer`, C#'s `caches`, TypeScript's through a socket, seven kinds of `abuse`,
or `transfers` against SpacetimeDB. Most have [earlier figures](benchmarks-of-earlier-releases.md), as does [`ticks`](large-ticks.md).
