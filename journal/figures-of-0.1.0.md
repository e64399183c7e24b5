# The figures of 0.1.0

These were the first release's figures, and the starting point of the work after it. [Performance](../docs/performance.md) has today's.

## Targets, as measured for 0.1.0

**All figures from here on are of 0.1.0.**

All machines were virtual. The single machine and those of the peak had AMD EPYC processors of CPU family 26, which run the
writer about twice as fast as the family 25 of the benchmarks' page.

| Target | Required | Goal | Worst run | Required met? |
| --- | --- | --- | --- | --- |
| Peak p99 on separate machines | 50 | 20 | 41.5; 59.1 | [on selected machines](#the-peak); **not** [on others, at an MTU of 1,500](#at-an-mtu-of-1500) |
| Peak p99 on one machine | 50 | 30 | 31.4 | yes |
| Peak p99.9; calls refused; healthy clients dropped: one machine | 100; none; none | 50 | 54; none; none | yes |
| The same on separate machines | 100; none; none | 50 | 909; none; 369 | **no**: their links stall |
| Peak p99 with TLS | 50 | | 35.3 | yes |
| p99 in the storm and with slow readers, against steady | 1.25 times, or 5 more | 1.1 times | 1.33 times; 1.18 in the next worst | in all runs but one |
| The writer's time with 8,000 watchers of a row, against none | 1.1 times | | 0.99 | yes |
| 40,000 logins | 10 s | 5 s | 2.1 s | yes |
| Primary lost at peak: commits resume, caches live | 1 s, 5 s | 0.5 s, 1 s | 0.22 s, 1.0 s | yes |
| An edge lost at peak: its clients live; the others' p99 | 5 s; unchanged | 2 s | 1.8 s; 32.8 against 30.1, and 109 against 59.1 | the first; the second in one run of two |
| A voter's memory at 3 million rows | 1 GiB | 512 MiB | 660 MiB; 762 with clients | yes |
| Payload bytes for each delivery | 32 | 20 | 18.2 | yes |
| p99 at 400 players | 10 | 3 | 1.9 | yes |
| Players on 8 cores, against SpacetimeDB | 5 times | 10 times | 5.0 times | [just](#players-on-8-cores) |
| p99 at 200,000 players | 50 | 20 | 48.6 | in one run, on 418 machines |
| p99 over a run in which the primary is lost, at peak | 50 | | 107; 76.3 on 400 machines | in two runs of four |
| p99 in a crowd of 2,000, all in view of all | 50 | the same with 5,000 | 3.5 | yes |

## On separate machines

These use [`emberfall coordinate` and `work`](../docs/emberfall.md#on-many-machines). The machines shared their hosts, with a round
trip of 1.1 ms and an MTU of 60,000 unless stated. Their traffic went through a tunnel that took more of their CPU than Worldkeep did.

**Links between them stalled for up to a second**, and now and then for longer, as a UDP echo showed without Worldkeep. That
sets every p99.9 here, and the p99 wherever it hits one delivery in a hundred. A client gives up a link that is silent for 1.5 s, and resumes elsewhere; that is every drop here.

### The peak

Commit a81682a, on 128 server cores: three voters of 6, and 55 edges of 2 with `clients.threads = 1`,
`clients.frames_per_second_max = 36000` and `peers.feed_messages_per_second = 12000`. The bots had 55 machines of 2 cores, which
were at most 72% busy. These 110 were the ones that had stalled least among 152. Clock offsets may have moved a latency by 2.6 ms.

`peak.toml`, p99 in each phase:

| Run | steady | market-storm | slow-readers | reconnects | Worst p99.9 | Clients dropped |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 204; each machine of bots on one edge | 26.5 | 27.0 | 24.3 | 41.5 | 799 | 0 |
| Seed 205; the same | 33.5 | 23.2 | 25.9 | 29.2 | 909 | 369 |
| Seed 206; on two edges | 30.1 | 27.6 | 26.8 | 29.2 | 467 | 0 |
| Seed 211; on two edges, with TLS on every link | 35.1 | 34.0 | 32.6 | 35.3 | 602 | 190 |

Layouts that overloaded the bots' machines reached 55 ms; [the journal](peak-on-many-machines.md) lists them. The
server processes used 16 to 19 cores in all, for 4.7 million deliveries in 2 million frames a second. A caller's own result,
which is never held, takes 8 ms at p50. The rest is the hold that the edges' packet budget forces, and the stalls.

| Fault in `steady.toml`: cut off, then powered off | Commits resume | Caches live | The others' p99 |
| --- | --- | --- | --- |
| The primary, in two runs | 194, 192 | 223, 221 | 30.7, 31.6 |
| An edge | | 1,729 | 32.8 |
| The primary, with 36 edges of 3 cores and the bots on 360 machines (14c9349) | 218 | 1,007 | **76.3** |

In that last run only the classes that contain timers passed 29 ms. Timers then followed the primary's clock, and the new primary's was
behind, which is the likely cause.

### At an MTU of 1,500

Commit 14c9349, on other machines, none of them selected: three voters of 6 cores, 36 edges of 3 at 42,000 frames a second, and 36
machines of bots, each on two edges. These stalled more. In `peak.toml`, the median machine of bots had a p99 of 27 to 41.

| Run | p99 | Worst p99.9 | Commits resume | Caches live |
| --- | --- | --- | --- | --- |
| `peak.toml`, seed 231, in its four phases | **59.1**, 38.4, 47.6, 49.2 | 514 | | |
| `steady.toml`; the primary cut off, then powered off | **107** | 532 | 184 | 194 |
| `steady.toml`; an edge cut off, then powered off | **109** | 483 | | 1,798 |

No call was refused, and no healthy client dropped.

### Five times the peak

`capacity.toml` at commit 14c9349, on 418 machines, none of them selected: three voters of 6 cores, 14 edges of 4 as relays, 200
edges of 3 or 4 with clients, a coordinator, and 200 machines of bots with 3 cores, each on four edges. The budget was 36,000
frames a second on each edge, and `peers.edges_max` was 7 on voters and 15 on relays. A thousand machines could not be had.

Each run had 200,000 players and 15 million rows, and made 297,000 commits and 23.4 million deliveries a second.

| Run | p50 | p99 | p99.9 | Refused | Clients dropped | Commits resume, caches live |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 224 | 22.3 | 48.6 | 500 | 0 | 61 | |
| Seed 225; primary cut off, then powered off | 23.4 | **115** | 844 | 0.07% | 874 | 191, 214 |
| Seed 223; only 112 edges with clients, at 56,000 frames | 26.0 | **61.7** | 422 | 0 | 0 | |

Clock offsets may have moved a latency by up to 11 ms, so 48.6 is not safely under 50. Logins took 10 s, and a voter 2.5 GiB.
In seed 224 the server processes used 115 cores, of which the primary's had 1.4. The machines' CPUs were 43% busy on the median edge and
69% on the busiest; for the bots, 36% and 45%. The network limits this figure, not the writer.

## On one machine

An otherwise idle machine of 32 cores, with servers and bots together over loopback, at commit 14c9349.

`./run workloads/peak.toml --seed S`, p99 in each phase:

| Seed | steady | market-storm | slow-readers | reconnects | Worst p99.9 |
| --- | --- | --- | --- | --- | --- |
| 321 | 23.7 | 22.3 | 23.7 | 22.1 | 31 |
| 322 | 21.2 | 22.7 | 25.1 | 21.1 | 31 |
| 323 | 23.6 | 25.6 | 22.8 | 22.9 | 31 |
| The worst of three more, with the same engine (31e4f53) | 23.0 | 23.3 | 30.6 | 31.4 | 54 |
| 352, with `--tls` | 26.4 | 24.3 | 23.7 | 27.5 | 38 |

That run at 31e4f53 counted one drop, which [was the bots' own](server-cpu.md#the-bots).

The servers use 13.5 cores and the bots 12, for 1.7 million frames a second. A frame costs a server about 7 µs, most of it in the
kernel's TCP. With 200 changes a second to one row, the primary's writer thread used 0.168 to 0.179 of a core with 8,000 watchers,
and 0.181 to 0.182 with none (10 s in each of three runs).

| `./run` | p99 in three runs |
| --- | --- |
| `workloads/steady.toml --players 400` | 1.9, 1.6, 1.4 |
| `workloads/crowd.toml --players 2000` | 3.3, 3.5, 3.2 |
| `workloads/crowd.toml`, with 5,000 players; the bots were saturated | 35.3, 49.7, 40.7 |

`soak.toml` ran once. Its five parts had a p99 of 21.6, 21.1, 21.5, 21.6 and 22.4. After the first, a voter stayed between 758 and
762 MiB of memory, and between 157 and 252 MiB of disk. No call was refused, and no healthy client dropped. Five of the 500 clients
that it slows had not caught up at the end.

`peak.toml --faults 353` hit a node every 10 s, the primary seven times. Four nodes shared the players. At worst commits
resumed in 260 ms and all caches were live in 4.0 s, of which 1.5 s is a client's patience with a silent node. The other clients'
p99 was 41.5 to 89.6 in the four phases, and one of them was dropped.

### Players on 8 cores

`./run workloads/steady.toml --players N --server-cpus 0-7 --bot-threads 10` at commit 31e4f53, in turn with SpacetimeDB 2.8.3 on
the same cores, with three seeds. The two smallest sizes of each ran once.

| Worldkeep's players | p99 | SpacetimeDB's players | p99 |
| --- | --- | --- | --- |
| 10,000 | 14.1 | 4,000 | 7.2 |
| 20,000 | 17.5 | 5,500 | 20.6 |
| 32,500 | 37.4, 33.8, 32.3 | 6,500 | 29.2, 29.9, 27.6 |
| **35,000** | 42.2, 37.4, 36.4 | **7,000** | 46.8, 44.7, 37.4 |
| 37,500 | 46.3, 51.7, 52.0 | 7,500 | 138, 53.3, 1,605 |
| 40,000 | 52.2, 48.1, 53.5 | 8,000 | 988, 155, 3,217 |

![p99 against players](p99-of-0.1.0.svg)

The ratio has no margin: on another day SpacetimeDB held 7,500 players in three runs of four, which would make it 4.7. With a few
thousand players it has the lower p99. The set-ups differ:

- SpacetimeDB ran as one unreplicated node with public tables, and its timers were not scored. Worldkeep's 8 cores ran three
  voters and enforced who may see a row.
- It was built from source with its release settings, without JavaScript modules, and ran with its best known settings.
- Its rows each carried an 8-byte due time, where Worldkeep tags the transaction with 4 bytes.
- Each had its own bots. Worldkeep's nap for 150 µs instead of sleeping in `epoll`, which spares the server some wake-ups.

Worldkeep is limited by the cost of a frame: six session threads write about 850,000 a second.
