# Measuring 0.4.0 on one machine

[Performance](../docs/performance.md) and [Benchmarks](../docs/benchmarks.md) have the figures. This file has the experiments, and the runs that those pages leave out.
All ran on virtual AMD EPYC machines of 32 cores, with clean audits. 0.3.0 is 5655e407. Times are in milliseconds.

## Has the peak become slower?

At 75d2ea14 the peak's worst phase had a p99 of 52, 45 and 57, against 41, 43 and 48 for 0.3.0. The aim was 0.75 times the old. We suspected the writer's change of CPU, the router's thread, the intake, and handshakes at a low priority.
But the host had also withheld more from the new side. So variants ran in turn, with phases of 5 s. Each cell has the worst phase's p99, and in brackets the cores that the host withheld in that phase.

| Variant | Runs |
| --- | --- |
| 0.3.0 | 40 (0.1), 40 (0.0), 37 (0.1), 75 (0.5), 39 (0.1), 39 (0.0) |
| 75d2ea14 | 39 (0.1), 44 (0.0), 42 (0.6), 44 (0.7), 39 (0.0), 37 (0.3) |
| The nodes of 0.3.0 with the new bots | 38 (0.3), 82 (4.3), 37 (0.0) |
| 75d2ea14 without the change of CPU and the router's trigger | 42 (0.2), 51 (2.1), 39 (0.4) |
| 75d2ea14 with five session threads for each node, not four | 44 (0.4), 236 (6.2), 52 (0.0) |

**Nothing has become slower, and nothing faster.** The p99 follows the host. Both versions write 1.2 million frames a second on twelve full session threads, and a change waits 22 to 24 ms for its frame, of about 27 in all.
Only a cheaper frame would shorten that, and [most of a frame is the kernel's](datagram-cost.md). The two mechanisms neither gain nor cost here, and stay for what they gain with [a busy writer](logic-in-typescript.md) and [the action game](cell-tables.md).

With five threads, the quiet runs wrote 1.4 to 1.5 million frames, and the wait for a frame fell to 16 to 19. But the p99 of callers' own results rose from 10–13 to 14–31, and that of the worst phase rose with it. So four stay.

Threads also rest for up to 3 ms to gather larger batches, while cores idle. On another machine, at f8eab718, those rests were shortened. This host was so busy that only single phases compare.

| Rests | The p99 of each phase, in three runs | Cores withheld in each phase |
| --- | --- | --- |
| As they are | 41, 37, 38, 41; 36, 39, 89, 98; 38, 35, 34, 39 | 0.2 at most, but 0.4, 2.2 and 3.6 in the second run's last phases |
| At most 1 ms | 66, 43, 35, 41; 226 to 524; 101 to 157 | 1.9, 0.4, 0.1, 0.2; then 1.1 to 7.3 |
| None | 41, 42, 41, 51; 157 to 614; 73 to 248 | 0.2, 0.4, 0.9, 1.3; then 1.7 to 7.6 |

Without rests, the first phase's wait for the writer fell from 1.9 to 0.5. But the servers took 1.3 more cores, wrote 7% fewer frames, and had the same p99. Nothing was changed, and **0.75 is missed**.

## Failures, with and without the hold for a crowd

Commit a5aaf8fe holds frames longer while a crowd comes back. It ran in turn with itself less that change, and with 0.3.0, by the command in [Performance](../docs/performance.md#when-a-node-fails) with seeds 11 to 13.

| | a5aaf8fe | Without the hold | 0.3.0 |
| --- | --- | --- | --- |
| Cores that the host withheld | 0.0, 0.0, 0.2 | 0.1, 0.0, 0.9 | 0.1, 0.1, 4.4 |
| A standby is killed: last cache | 1,492, 1,356, 1,384 | 1,555, 1,507, 4,352 | 1,895, 2,090, 1,827 |
| The others' p99 | 110, 89, 194 | 83, 319, 291 | 326, 444, 537 |
| The primary is cut off: last cache | 2,412, 2,312, 2,860 | 2,584, 2,724, 4,224 | 5,279, 5,693, 9,464 |
| The others' p99 | 272, 268, 465 | 268, 246, 403 | 1,393, 2,114, 1,868 |
| The edge is paused: last cache | 1,882, 2,032, 1,890 | 2,127, 2,545, 2,983 | 5,643, 6,480, 7,104 |
| The others' p99 | 97, 105, 98 | 77, 96, 236 | 1,147, 1,303, 1,696 |
| The median second before the faults | 36, 33, 44 | 36, 35, 37 | 36, 38, 83 |
| The worst settled second | 54, 48, 61 | 49, 66, 70 | 70, 68, 498 |

The bots of 0.3.0 were the limit in all its runs, and its third run refused 2,887 calls and dropped 171 clients. The manual's plot has the first run of the first and last columns, with each second rounded to a millisecond.

## Transports and restarts

These ran at 408b4770, on a host that withheld much at times. The lines have the cores withheld in each of the manual's runs.

| Run | Cores withheld | Thousands of frames a second | The bots' cores |
| --- | --- | --- | --- |
| Datagrams | 5.3, 0.0, 0.2 | 901, 1,253, 1,198 | 10.5, 11.6, 11.4 |
| WebSockets | 0.3, 0.1, 3.8 | 752, 789, 615 | 12.9, 12.8, 11.9 |
| WebSockets with 0.3.0 | 5.7, 0.4, 4.1 | 543, 739, 577 | 10.7, 12.5, 11.5 |
| WebTransport | 2.2, 0.4, 0.4 | 202, 317, 293 | 13.5, 13.9, 13.9, of 14 |
| AF_XDP | 5.8, 0.1, 0.2 | 709, 1,238, 1,099 | 10.6, 12.5, 11.9 |
| The rolling restart, in its most disturbed phase | 2.6, 0.1, 0.8 | | |

WebSockets have gained nothing, by the only quiet pair. WebTransport writes a quarter as many frames as datagrams do. The bots' cores were full in those runs, so it should be measured with the bots on other machines.

## What the other benchmarks leave open

- With ticks of 100,000 rows on 8 cores, players waited 523 and 404 at p99, against 202 and 225 in the quiet runs of 0.3.0.
- `rules` made 44,000 to 51,000 calls a second, against 98,000 and 50,000.
- An overloaded writer ran at 49% and 56% of its speed without a queue, which is about 310,000 calls a second. In its one quiet run, 0.3.0 ran at 86%, or about 415,000.
- With 1,000 connections that scan or sort, the others' calls waited about 150, where 0.2.0 had under 10. Their queries did not wait, and 0.3.0 had 27 to 152 here, so the shared disk is a suspect.

None of these has been traced, and each ran beside four other benchmarks.

## SpacetimeDB

It was not run again. Its server is on crates.io only up to 1.3.0, and the machine for these runs could not fetch its source.
