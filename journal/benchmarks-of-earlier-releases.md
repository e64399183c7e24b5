# Benchmarks of earlier releases

These are the figures of `./bench` for older code, with their methods. [Benchmarks](../docs/benchmarks.md) has the current ones.
Those of `size` and `writer` are from the work on 0.2.0.

Unless a section names another, these figures are of commit 7626036, which is older than release bb8e745. They were taken on a 32-core AMD EPYC virtual machine (CPU family 25) with 125 GiB, where a sync took
0.3 ms. Three voters and their clients shared it, over loopback. Each figure is the worst of three runs, with the best in
brackets; a figure without brackets is the worst.

`transfers`, `abuse` and `writer` each had the machine to themselves. `sdks`, `http`, `clients` and `features` ran
on 24 cores (`taskset`), while single parts, among them `caches`, `views` and `logic`, ran on the other 8.
**The host was shared**: in each run of 450 s, the virtual CPUs waited for it for 17 to 128 s in all. Differences under a
factor of two can be noise.

| Target | Required | Goal | Worst run | Met? |
| --- | --- | --- | --- | --- |
| Transfers, against SpacetimeDB on the same cores | 2 times | 4 times | 6.2 times | yes, and the goal |
| The writer alone, in WebAssembly | 400,000 calls/s | 1,000,000 | [471,000](#writer) | yes, but not the goal |
| The same against native code | 0.5 | 0.8 | 0.87 | yes, and the goal |
| A commit among 10,000 ranges or boxes, against 100 | 2 times the cost | | 1.5 on the same rows | through the client; boxes in the views alone take 2.44 |
| A top 100 of a million rows, against 10,000 | logarithmic | | 2.82 µs against 2.63 | yes |
| A code-only publish holds calls | 20 ms | | 14.1 ms | yes |
| Publishing 350 tables and 680 calls | 10 s | | 5.68 s | yes |
| Row changes in TypeScript | 500,000 a second | | 1,080,000; through a socket, 781,000 | yes |

## `transfers`

64 clients on the primary, with 40 calls in flight each, move money between 100,000 accounts chosen evenly, for 10 s.
Every balance is then compared with the clients' own books.

| System | Transfers a second | p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| Worldkeep, durable on two of three nodes | 498,000 (559,000) | 4.9 (3.83) | 16.9 (7.7) |

The comparison ran on a faster machine (CPU family 26), at commit 14c9349. The two took turns, for 10 s each.

| System | Transfers a second |
| --- | ---: |
| Worldkeep: three voters and their clients on 20 cores | 1,129,000 (1,233,000) |
| SpacetimeDB 2.8.3: one node on 8 of those cores, its clients on the other 12 | 161,000 (167,000) |
| The same with its default threads and allocator settings | 159,000 (165,000) |
| The same with a few accounts chosen far more often (its alpha of 1.5) | 167,000 (181,000) |
| SpacetimeDB's own published figure, on an i9-14900K | 279,000 |

The ratio of 6.2 is our worst against its best here. An earlier build of it reached 217,000, which makes 5.2, and its published
figure makes 4.0. It was built from source without JavaScript modules, and ran its benchmark's Rust module with confirmed reads. Its
Rust client comes from its history, and was changed to draw from all accounts; its present TypeScript client was no faster in one
run. Its published runs last 300 s, with 32 threads.

## `features`

Each world has two tables of the stated size. Ten callers keep 200 calls in flight each for a second, and twenty watchers
must get exactly the changes that are due. Calls come in pairs, of which the second undoes the first and so finds its row
in the processor's cache. The delay is from one call, made alone, to the watcher's cache.

| Figure | Each call | 10,000 rows, calls/s | 10 million | p50 delays, ms |
| --- | --- | ---: | ---: | --- |
| `ranges/100_of_100` | moves a row within one of 100 queries | 286,000 (307,000) | 226,000 (292,000) | 1.2, 1.45 |
| `ranges/100_of_10000` | the same rows, among 10,000 queries | 253,000 (367,000) | 195,000 (235,000) | 1.53, 1.27 |
| `ranges/10000_of_10000` | a row in any of the 10,000 | 257,000 (283,000) | 140,000 (173,000) | 1.15, 1.08 |
| `boxes/100_of_100` | moves a row within one of 100 queries | 261,000 (300,000) | 239,000 (272,000) | 1.03, 1.05 |
| `boxes/100_of_10000` | the same rows, among 10,000 queries | 249,000 (319,000) | 200,000 (240,000) | 0.999, 1.14 |
| `boxes/10000_of_10000` | a row in any of the 10,000 | 252,000 (291,000) | 139,000 (149,000) | 1.14, 1.16 |
| `top-100` | takes a row in or out | 211,000 (237,000) | 105,000 (155,000) | 1.13, 1.29 |
| `joins` | takes a row in or out through a join | 164,000 (251,000) | 139,000 (218,000) | 1.19, 1.27 |
| `rules` | grants or withdraws ten rows | 140,000 (217,000) | 114,000 (197,000) | 1.24, 1.34 |
| `events` | emits one | 736,000 (781,000) | 713,000 (893,000) | 1.08, 1.13 |
| `timers` | sets a timer that moves a row 1 ms later | 119,000 (202,000) | 114,000 (164,000) | 2.3, 2.23 |

| Figure | What, in ms unless stated | 10,000 rows | 10 million |
| --- | --- | ---: | ---: |
| `ranges/cost_of_many` | the first rate above over the second | 1.22 (0.782) | 1.5 (0.963) |
| `boxes/cost_of_many` | likewise | 1.13 (0.871) | 1.26 (1.13) |
| `query-changes/p50` | replaces a range of ten rows | 0.349 (0.264) | 0.288 (0.268) |
| `query-changes/p99` |  | 0.973 (0.37) | 0.45 (0.398) |
| `one-off/p50` | reads a range of ten rows | 0.365 (0.26) | 0.278 (0.241) |
| `one-off/p99` |  | 1.2 (0.386) | 0.505 (0.352) |
| `job` | visits every row, 500 to a step | 24 (22.8) | 21,900 (21,800) |
| `job/longest_wait` | another player's slowest call meanwhile | 3.13 (1.97) | 8.17 (6.89) |
| `publish` | new code, compiling included | 211 (163) | 196 (147) |
| `publish/longest_wait` |  | 2.48 (1.6) | 1.86 (1.38) |

A box of at most 121
integer points becomes one key for each; the boxes here are wider.

## `abuse`

1,100 players on the primary make 5,000 calls, 500 small queries and 100 reconnects a second, among 900,000 rows. One more
identity misbehaves for 5 s, on one connection and then on 1,000. It is new each time, so its first burst is in every figure.
The figures are **the other players' p99**, in ms, counted from when each act was due. They are from an earlier design of reads.

| Kind | The abuser | Calls, beside 1 | Beside 1,000 | Queries, beside 1 and 1,000 | Reconnects, likewise |
| --- | --- | ---: | ---: | ---: | ---: |
| `alone` | is absent | 2.81 (2.65) |  | 1.45 | 4.33 |
| `small-queries` | reads 1,000 rows, again and again | 2.84 (2.38) | 3.23 (2.75) | 1.47, 2.17 | 4.17, 6.11 |
| `large-queries` | reads 290,000 rows | 4.95 (3.71) | 10.7 (4.93) | 3.08, 12.5 | 8.08, 21.2 |
| `scans` | filters without an index | 2.93 (2.22) | 3.98 (2.67) | 1.67, 2.91 | 4.81, 6.49 |
| `sorts` | orders without an index | 4.55 (2.38) | 2.99 (2.74) | 1.95, 2.25 | 5.82, 4.99 |
| `churn-of-keys` | keeps replacing 2,500 ranges | 2.59 (2.58) | 5.37 (2.42) | 1.4, 2.6 | 3.89, 6.08 |
| `churn-of-texts` | sends new, complex queries | 3.25 (2.1) | 6.77 (2.49) | 1.53, 3.91 | 4.38, 10 |
| `everything` | watches every commit | 8.74 (2.51) | 8.85 (2.44) | 4.54, 4.4 | 11.9, 12.2 |
| `overlaps` | watches 480 overlapping ranges | 12.5 (10.3) | 19.4 (2.5) | 10.6, 17.2 | 17.8, 30 |
| `forms` | watches 500 forms of query | 7.7 (2.57) | 5.98 (5.52) | 4.36, 4.96 | 11.1, 9.27 |
| `followers` | follows units with views of 40,000 rows | 36.2 (11.3) | 20.1 (10.6) | 34.2, 21.2 | 43.1, 26.2 |
| `rankings` | watches unindexed rankings | 10.9 (2.56) | 17.8 (3.62) | 7.5, 16.7 | 15.4, 31.3 |
| `wide-joins` | joins each commit to a column of the map | 6.68 (2.4) | 5.1 (2.55) | 4.08, 2.69 | 10.6, 6.84 |
| `logins` | keeps logging in | 3.9 (2.4) | 7.71 (2.83) | 1.91, 4.07 | 5, 9.44 |
| `reconnects` | keeps reconnecting | 5.29 (2.29) | 3.77 (2.84) | 2.2, 2.21 | 7.15, 5.64 |
| `not-reading` | subscribes and stops reading | 5.41 (2.07) | 3.69 (2.2) | 2.6, 1.74 | 7.67, 5.25 |
| `call-flood` | floods with cheap calls | 6.93 (3.03) | 14.6 (5.09) | 3.17, 12.4 | 8.11, 24.7 |
| `middling-calls` | makes calls of 1 to 2 ms | 10.6 (3.24) | 5.42 (3.48) | 10.5, 2.49 | 18.4, 7.81 |
| `slow-calls` | makes calls that reach their deadline | 6.42 (4.21) | 9.54 (5.26) | 1.39, 1.7 | 8.22, 10.1 |

These kinds moved the calls' p99 in every run, to at least one and a half times its worst alone:

- `followers`, most of all, and `slow-calls`, on any number of connections.
- `overlaps`, on one connection.
- `large-queries`, `forms` and `call-flood`, on 1,000 connections.

In their best runs, `rankings` on 1,000 connections, `large-queries` on one and `middling-calls` were also above *alone*, by
up to a third. Every other case came within 3% of *alone*, or under it, in at least one run. Most of the high worst figures are
from the run in which the host was busiest. [Security](../docs/guide/security.md#an-abusive-player) says what an abuser can still do.

## `item`

12,000 bots play Emberfall on three voters while a column, and then an index, is added to the 750,000 rows of `item`. Every bot selects all its
columns, and so gets a snapshot. These are from 16 cores of a machine that had other work.

| Added | Longest wait of a call, ms |
| --- | ---: |
| nothing | 40 to 86 |
| a column | 229 |
| an index | 78 to 101 |

## `size`

One table of small rows with a hash index, on three voters and an edge that share 32 idle cores and a disk. A player makes a call every few
milliseconds. `size/100` takes 100 million rows, and 70 GB. The figures are of 412a6f1d. Those at 20 million are medians of three runs in turn with afed090d, and the others are from one run.

| Figure, in seconds | afed090d, 20 million rows | 20 million | 100 million |
| --- | ---: | ---: | ---: |
| `voter_restart` | 3.3 | 1.0 | 4.2 |
| `empty_voter` | 4.2 | 1.2 | 4.7 |
| `backup` | 3.8 | 0.9 | 6.3 |
| `new_edge` | 3.1 | 0.7 | 2.9 |
| `cold_start` | 5.9 | 1.8 | 7.8 |
| `restore` | 10.4 and 12.3 | 3.6 | 14.5 |

At 100 million rows the longest wait of a call was 88 ms, while checkpoints were written. In one earlier run at 20 million, `added_column` took 0.16 s, `sum` 2.4 s and `three_checkpoints` 3.7 s.

## `sdks`, `http`

The SDKs make transfers from one client. Each HTTP caller is a player of its own, and waits for its answer. Nearly all the
worst figures of `sdks` are from one run, whose rates were as low as two fifths of the other two. Those of `http` are of commit 73a43a6, with the
machine to itself. Each of a player's requests waits for a commit of its own, in which it passes the connect hook.

| Figure | Worst (best) | Unit | p99, ms |
| --- | ---: | --- | ---: |
| `sdks/rust/1_in_flight` | 450 (1,130) | calls/s | 9.06 (1.22) |
| `sdks/rust/256_in_flight` | 71,200 (149,000) | calls/s | 9 (2.46) |
| `sdks/typescript/1_in_flight` | 381 (1,100) | calls/s | 7.36 (2.03) |
| `sdks/typescript/256_in_flight` | 68,900 (113,000) | calls/s | 8.84 (3.84) |
| `node/http_1_callers` | 429 (443) | calls/s | 2.95 (2.86) |
| `node/http_64_callers` | 12,600 (13,200) | calls/s | 7.17 (6.84) |
| `node/http_with_ids_1_callers` | 397 (437) | calls/s | 3.17 (2.96) |
| `node/http_with_ids_64_callers` | 12,600 (13,300) | calls/s | 7.28 (6.84) |
| `node/http_queries_1_callers` | 388 (434) | queries/s | 3.5 (2.91) |
| `node/http_queries_64_callers` | 12,000 (12,900) | queries/s | 7.69 (7.24) |
| `node/http_look_ups_1_callers` | 652 (777) | look-ups/s | 2.02 (1.63) |
| `node/http_look_ups_64_callers` | 14,700 (15,600) | look-ups/s | 6.18 (5.96) |

## `clients`

10,000 clients of one edge watch one row.

| Figure | `plain` | `tls` | Unit |
| --- | ---: | ---: | --- |
| `node/*_idle_primary` | 0.009 (0.007) | 0.01 (0.007) | cores |
| `node/*_cpu_per_login` | 148 (96.5) | 421 (408) | µs |
| `node/*_logins` | 7,920 (22,400) | 6,380 (7,290) | logins/s |
| `node/*_edge_with_idle_clients` | 0.383 (0.312) | 0.466 (0.406) | cores |
| `node/*_idle_client_memory` | 15.7 (12.3) | 12.9 (11.9) | KiB |
| `node/*_frames` | 352,000 (382,000) | 312,000 (321,000) | frames/s |
| `node/*_deliveries` | 7,330,000 (8,470,000) | 6,980,000 (7,490,000) | deliveries/s |
| `node/*_cpu_per_frame` | 11 (9.74) | 12.9 (12.5) | µs |

## `writer`

`./bench writer` runs Emberfall's mix on 3 million rows, on the writer alone, on replay alone, and on replay with 1,000 players' views, in that thread's CPU time. `./bench sweeps` does the same for
timers that each move some of 250,000 monsters. `./bench width` finds the most of both that three voters commit while 1,000 clients watch on an edge.

These are the worst and the best of three runs on a virtual machine of 32 cores: of commit 6d884507, and of 8a7ae4e5 in the last column. The journal compares [calls](wider-writer.md)
and [ticks](wider-ticks.md) with the last release.

| Thousands a second | The writer alone | Replay alone | Three voters and an edge |
| --- | ---: | ---: | ---: |
| Calls of the mix | 471 (583) | 1,949 (2,257) | 348 (473) |
| Rows in key order, 10 to a tick | 1,095 (1,708) | 2,624 (4,307) | 1,040 (1,220) |
| 500 to a tick | 2,026 (3,281) | 3,603 (7,585) | 2,130 (2,380) |
| 5,000 to a tick | 2,345 (3,465) | 4,411 (7,867) | 2,180 (2,470) |
| Rows at random, 10 to a tick | 1,362 (1,578) | 3,776 (4,202) | 990 (1,150) |
| 500 to a tick | 1,398 (2,444) | 4,880 (7,363) | 1,740 (1,860) |
| 5,000 to a tick | 2,356 (2,439) | 3,941 (7,540) | 1,900 (2,090) |

`./bench writer` then offers the calls of 200,000 players whether or not the writer keeps up: 90% of its rate after a `backlog`, 120% in `overload`, and
200% in `flood`. Each has a `speed`, as a share of that rate, and a share `refused`.

## `logic`

The migrations are of 2.5 million rows, on the writer alone.

| Figure | Worst (best) | Unit |
| --- | ---: | --- |
| `logic/empty/native` | 115 (91.9) | ns |
| `logic/empty/wasm` | 221 (156) | ns |
| `logic/pay/native` | 1,460 (1,120) | ns |
| `logic/pay/wasm` | 1,950 (1,470) | ns |
| `logic/panic/native` | 8,460 (6,570) | ns |
| `logic/panic/wasm` | 94,300 (76,600) | ns |
| `logic/endless_loop/wasm` | 23.3 (23) | ms |
| `logic/large/build` | 56.2 (50.9) | s |
| `logic/large/size` | 3.65 | MB |
| `logic/large/first/publish` | 5.68 (3.46) | s |
| `logic/large/first/held` | 15 (8.87) | ms |
| `logic/large/code_only/publish` | 5.68 (3.31) | s |
| `logic/large/code_only/held` | 14.1 (8.92) | ms |
| `logic/migrate/rename` | 0.192 (0.081) | ms |
| `logic/migrate/add_index` | 273 (139) | ms |
| `logic/migrate/add_column` | 1,860 (1,220) | ms |

## `views`

Mean times on one thread. Its game has 3 million rows, and 19,000 viewers with 8 queries each. The `edge` rows are a commit's whole cost on a node
without views, with no viewers, and with 200. `./bench views` also prints `weights`, which checks pacing's counts of work
against a clock.

| Figure | Worst (best) | Unit | p99 |
| --- | ---: | --- | ---: |
| `views/edge/apply_alone` | 0.411 (0.328) | µs |  |
| `views/edge/no_viewers` | 0.537 (0.359) | µs |  |
| `views/edge/few_viewers` | 0.708 (0.63) | µs |  |
| `views/game/commit_unwatched` | 0.088 (0.078) | µs | 0.291 µs |
| `views/game/login` | 65.6 (43.7) | µs | 128 µs |
| `views/game/viewer_memory` | 3,090 (1,770) | B |  |
| `views/game/topics` | 181,000 | topics |  |
| `views/game/login/reads` | 1,470 | rows |  |
| `views/game/commit` | 2.44 (2.17) | µs | 37 µs |
| `views/game/commit_moving_a_view` | 26.8 (24.1) | µs | 57 µs |
| `views/game/commit_moving_none` | 0.698 (0.611) | µs | 2.1 µs |
| `views/game/delivery` | 39.6 (33.2) | ns |  |
| `views/game/resume_200_a_second` | 179 (160) | µs | 1,780 µs |
| `views/game/resume_13000_at_once` | 178 (162) | µs | 398 µs |
| `views/game/resume_13000_at_once/snapshot_instead` | 918 (810) | µs | 9,920 µs |
| `views/ranges/100` | 1.14 (0.645) | µs | 1.75 µs |
| `views/ranges/100/with_apply_and_fanout` | 2.28 (1.34) | µs |  |
| `views/ranges/10000` | 1.36 (1.04) | µs | 2.71 µs |
| `views/ranges/10000/with_apply_and_fanout` | 3.05 (2.31) | µs |  |
| `views/boxes/100` | 1.02 (0.821) | µs | 2.23 µs |
| `views/boxes/100/with_apply_and_fanout` | 1.95 (1.6) | µs |  |
| `views/boxes/10000` | 2.49 (1.61) | µs | 4.4 µs |
| `views/boxes/10000/with_apply_and_fanout` | 4.67 (2.98) | µs |  |
| `views/top-100/10000` | 3.11 (2.54) | µs | 5.21 µs |
| `views/top-100/1000000` | 2.82 (2.5) | µs | 5.84 µs |

## `caches`

On one thread, for each second of processor time. These figures are for plain frames. The benchmark now uses packed ones, which gives up to a fifth less.

| Figure | Worst (best) | Unit |
| --- | ---: | --- |
| `caches/rust/without_sockets` | 3,130,000 (5,250,000) | deliveries/s |
| `caches/rust/with_sockets` | 730,000 (1,090,000) | deliveries/s |

TypeScript runs on Node 20, from a frame's bytes to a listener that reads each row of a table of 10,000.

| Figure | Changes/s | Through a WebSocket (`/socket`) | Look-ups/s (`/get`) |
| --- | ---: | ---: | ---: |
| `caches/typescript/u32_key` | 1,190,000 (1,800,000) | 943,000 (1,290,000) | 6,380,000 (7,990,000) |
| `caches/typescript/u64_key` | 1,140,000 (1,510,000) | 891,000 (1,450,000) | 4,810,000 (6,350,000) |
| `caches/typescript/two_column_key` | 1,290,000 (1,610,000) | 856,000 (1,110,000) | 2,340,000 (4,510,000) |
| `caches/typescript/random_u64_key` | 1,250,000 (1,350,000) | 969,000 (1,140,000) | 3,910,000 (4,230,000) |
| `caches/typescript/string_key` | 1,110,000 (1,300,000) | 1,020,000 (1,270,000) | 2,030,000 (3,910,000) |
| `caches/typescript/identity_key` | 1,080,000 (1,290,000) | 781,000 (1,150,000) | 1,590,000 (2,030,000) |

C# is measured by the clock and on two threads, in four runs on a machine that was busy with builds. One thread decodes frames, without
a socket, and the other applies them and reads each change. A transaction changes two floats in each of four rows.

| Figure under `caches/csharp/RUNTIME` | `dotnet` (.NET 10) | `mono` (6.12) | Most garbage (`/garbage`) |
| --- | ---: | ---: | ---: |
| `u32_key`, changes/s | 3,650,000 (6,110,000) | 1,710,000 (2,490,000) | 9 bytes a change |
| `identity_key`, changes/s | 3,100,000 (4,600,000) | 1,070,000 (1,690,000) | 3 bytes |
| `string_key`, changes/s | 3,510,000 (4,010,000) | 1,100,000 (1,400,000) | 52 bytes |
| `snapshot/longest_poll`: 100,000 rows with a budget of 2 ms, in three runs | 4.0 (2.7) ms | 6.7 (4.5) ms | |
