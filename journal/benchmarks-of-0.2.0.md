# The last runs of 0.2.0's benchmarks

All on an otherwise idle AMD EPYC virtual machine of 32 cores (a fresh one for each section), in turn, with no warm-up. Runs are in order.

## Rolling restart at the peak, e839f9cc: missed in two runs of three

peak.toml uncut (100 s), three voters and an edge with 4 session threads each, bots on the same machine. The control has the same programs, nodes and threads
and no restart, but **phases of 10 s** (40 s in all, slow readers pause 4 s), so it has less time to stall. A stall is a delivery over 250 ms.
All six: exit 0, clean audit, no refusal, no healthy client disconnected. Each restart ended within its run.

| Run | CPU-s stolen by the host | Stalled in the run | Stalled by phase, % | p99 by phase, ms | Slowest, ms | Restart | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| control 1 | 46 in 63 s | | 0, 0, 6.69, 25.73 | 57.9, 73.2, 74.8, 134.1 | 528 | | 0 |
| restart 1 | 188 in 124 s | 48.05% | 7.20, 0.02, 24.55, 26.39 | 78.3, 88.6, 103.9, 116.2 | 459 | 97.3 s | 49,977 |
| control 2 | 24 in 58 s | | 0, 0, 0.13, 0 | 58.4, 68.1, 94.7, 47.1 | 266 | | 0 |
| restart 2 | 58 in 124 s | 41.91% | 23.85, 16.38, 7.59, 4.19 | 85.0, 121.9, 65.0, 42.2 | 436 | 91.9 s | 50,562 |
| control 3 | 1 in 56 s | | 0, 0, 0, 0 | 36.9, 41.5, 35.8, 34.8 | 106 | | 0 |
| restart 3 | 1 in 123 s | **0.000%** | 0, 0, 0, 0 | 37.1, 38.7, 37.6, 37.4 | 239 | 90.2 s | 51,597 |

The only run on a quiet host stalled nobody, with 11 ms to spare. Both noisy controls also miss 0.1%, but pair 2 (0.4 to 0.5 cores stolen in both) shows that the restart makes noise far worse.

## ./bench in four lanes of 8 cores at once, afed090d and ff6e7663

No panic, error or wrong answer. Each lane held its three voters and their clients, and all shared one disk. The host stole 323, 3, 2 CPU-s from afed090d's runs and 13, 13, 1 from
ff6e7663's (about 120 s each). afed090d's two lanes of features were cut by a limit of 124 s each time, so it lacks `job` and `migration` at 10 million, and in run 1 more. **`rules` is still about a third slower.**

| Thousand calls/s | afed090d, 10,000 rows | ff6e7663 | afed090d, 10 million | ff6e7663 |
| --- | --- | --- | --- | --- |
| `ranges/100_of_100` | 188, 213, 230 | 255, 252, 257 | 136, 165, 149 | 172, 165, 177 |
| `ranges/100_of_10000` | 223, 228, 221 | 259, 264, 258 | 157, 164, 124 | 188, 173, 216 |
| `ranges/10000_of_10000` | 191, 196, 200 | 246, 213, 227 | 121, 115, 105 | 144, 133, 150 |
| `boxes/100_of_100` | 235, 212, 236 | 276, 260, 272 | 160, 156, 123 | 194, 192, 195 |
| `boxes/100_of_10000` | 234, 229, 228 | 251, 258, 249 | cut, 182, 156 | 180, 196, 193 |
| `boxes/10000_of_10000` | 194, 194, 202 | 229, 226, 230 | cut, 126, 114 | 139, 161, 145 |
| `top-100` | 137, 153, 140 | 146, 179, 140 | 99, 132, 126 | 120, 106, 122 |
| `joins` | 136, 145, 167 | 153, 116, 164 | 101, 121, 122 | 127, 107, 86 |
| `rules` | 114, 106, 133 | 74, 73, 86 | 81, 92, 134 | 64, 71, 73 |
| `events` | 364, 601, 535 | 617, 566, 636 | 217, 639, 545 | 564, 556, 598 |
| `timers` | 122, 125, 114 | 126, 121, 153 | 86, 112, 76 | 109, 98, 110 |

| ms | afed090d, 10,000 rows | ff6e7663 | afed090d, 10 million | ff6e7663 |
| --- | --- | --- | --- | --- |
| `top-100/p50` | 2.1, 1.2, 1.1 | 1.1, 1.4, 1.1 | 5.7, 1.5, 1.3 | 2.0, 2.2, 1.8 |
| `joins/p50` | 2.8, 1.4, 1.1 | 1.3, 1.3, 1.3 | 5.6, 1.2, 1.2 | 1.6, 1.8, 1.8 |
| `rules/p50` | 2.7, 1.2, 1.1 | 1.2, 1.2, 1.3 | 5.6, 1.2, 1.7 | 1.4, 1.4, 1.2 |
| `query-changes/p99` | 0.47, 0.46, 0.43 | 0.57, 0.57, 0.51 | cut, 0.41, 0.48 | 0.45, 0.46, 0.51 |
| `one-off/p99` | 0.39, 0.39, 0.40 | 0.45, 0.43, 0.46 | cut, 0.35, 0.40 | 0.42, 0.39, 0.43 |
| `publish` | 250, 200, 186 | 158, 183, 148 | cut, 212, 225 | 139, 158, 139 |
| `publish/longest_wait` | 8.2, 16, 8.2 | 8.3, 11, 8.1 | cut, 14, 12 | 6.7, 9.3, 15 |
| `migration` | 286, 225, 257 | 173, 139, 146 | cut | 155, 198, 163 |
| `migration/longest_wait` | 9.6, 12, 13 | 11, 8.6, 13 | cut | 12, 15, 11 |
| `job` | 49, 46, 44 | 34, 46, 37 | cut | 42,000, 42,000, 40,000 |
| `job/longest_wait` | 3.7, 2.4, 2.0 | 1.9, 2.9, 3.4 | cut | 25, 65, 29 |

| Figure | afed090d, calls/s | ff6e7663 | afed090d, p99 in ms | ff6e7663 |
| --- | --- | --- | --- | --- |
| `transfers`, thousands | 359, 359, 373 | 393, 398, 437 | 15, 12, 10 | 13, 10, 9 |
| `sdks/rust/1_in_flight` | 1,020, 880, 938 | 792, 856, 746 | 1.4, 1.7, 1.7 | 2.2, 1.7, 2.1 |
| `sdks/rust/256_in_flight`, thousands | 92, 115, 129 | 115, 120, 114 | 8.3, 4.1, 2.8 | 4.1, 3.9, 3.9 |
| `sdks/typescript/1_in_flight` | 784, 791, 722 | 658, 789, 734 | 4.5, 4.4, 3.6 | 4.9, 4.2, 5.4 |
| `sdks/typescript/256_in_flight`, thousands | 66, 96, 85 | 83, 74, 90 | 11, 4.6, 5.2 | 6.3, 6.7, 5.5 |

| `abuse` on CPUs 16 to 23: others' calls, p99 in ms | afed090d, 1 connection | ff6e7663 | afed090d, 1,000 | ff6e7663 |
| --- | --- | --- | --- | --- |
| `alone` | 20, 3.0, 4.7 | 4.3, 5.0, 3.6 | | |
| `scans` | 17, 3.6, 4.8 | 5.7, 4.5, 4.3 | 26, 5.6, 5.5 | 8.2, 6.8, 7.8 |
| `sorts` | 78, 4.1, 5.1 | 4.9, 5.5, 5.5 | 45, 6.5, 6.4 | 6.7, 7.3, 4.9 |
| `everything` | 49, 3.5, 4.4 | 3.6, 4.0, 3.3 | 23, 4.0, 4.9 | 9.2, 8.5, 7.4 |
| `logins` | 11, 4.8, 3.8 | 4.9, 6.9, 3.9 | 12, 5.4, 5.4 | 7.6, 6.0, 5.6 |
| `reconnects` | 15, 3.8, 3.2 | 3.0, 3.3, 4.3 | 13, 4.7, 13 | 8.8, 34, 5.8 |
| `call-flood` | 13, 4.4, 6.2 | 5.2, 5.1, 17 | 20, 18, 19 | 35, 22, 18 |
| `slow-calls` | 9.0, 7.1, 10 | 21, 10, 6.2 | 16, 13, 9.6 | 9.4, 26, 9.4 |

The other lane of `abuse` was slow even with no abuser, in both versions, so it compares nothing. The cause was not traced.

| The same on CPUs 24 to 31 | afed090d, 1 connection | ff6e7663 | afed090d, 1,000 | ff6e7663 |
| --- | --- | --- | --- | --- |
| `alone` | 6.4, 204, 128 | 130, 233, 215 | | |
| `large-queries` | 8.0, 14, 23 | 92, 12, 14 | 44, 142, 7.5 | 28, 300, 117 |
| `churn-of-keys` | 4.5, 9.5, 17 | 61, 35, 66 | 7.3, 34, 9.0 | 24, 24, 19 |
| `churn-of-texts` | 4.6, 5.9, 12 | 8.0, 8.8, 11 | 17, 9.3, 5.3 | 20, 15, 204 |
| `overlaps` | 18, 6.5, 6.1 | 9.3, 15, 10 | 19, 313, 139 | 9.2, 66, 42 |
| `forms` | 87, 163, 58 | 36, 17, 98 | 107, 35, 71 | 354, 74, 54 |
| `followers` | 124, 144, 95 | 152, 355, 144 | 312, 95, 90 | 178, 78, 41 |
| `rankings` | 11, 73, 8.5 | 9.5, 194, 107 | 24, 47, 19 | 48, 35, 28 |
| `wide-joins` | 18, 393, 8.2 | 168, 25, 12 | 13, 17, 19 | 302, 50, 71 |
| `middling-calls` | 13, 49, 7.8 | 17, 120, 19 | 12, 9.4, 14 | 8.5, 273, 434 |

## steady.toml, size and single parts: afed090d and 610029ee (the final code)

No panic, error or wrong answer. steady.toml had 40,000 players and the whole machine, with its phase cut to 10 s. Audits clean, no refusal or healthy disconnect.

| steady.toml | afed090d | 610029ee |
| --- | --- | --- |
| p99 of the worst class, ms | 59.6, 47.1, 52.5 | 41.2, 39.2, 74.2 |
| p50 of the worst class | 26.9, 22.7, 23.9 | 24.8, 24.4, 33.8 |
| Slowest | 125, 82, 114 | 86, 62, 229 |
| Own result, p50 | 6.8, 5.1, 5.4 | 7.4, 7.5, 12.9 |
| Own result, p99 | 35.3, 23.8, 28.9 | 18.6, 13.1, 43.3 |
| Server cores | 14.5, 14.7, 14.7 | 14.3, 14.2, 13.7 |
| Server MiB | 2,388, 2,390, 2,409 | 2,579, 2,581, 2,579 |
| CPU-s stolen, in about 25 s | 10, 3, 3 | 2, 6, 35 |

`size` (20 million rows, whole machine, nothing stolen) ran on 610029ee only, since afed090d's `./bench` lacks it.

| `size` | Seconds | Longest wait of a call, ms |
| --- | --- | --- |
| `three_checkpoints` | 3.9, 3.7, 4.0 | 20, 24, 18 |
| `backup` | 1.2, 0.96, 0.93 | 17, 11, 11 |
| `voter_restart` | 1.1, 1.2, 1.1 | 14, 16, 16 |
| `empty_voter` | 1.1, 1.3, 1.3 | 21, 23, 23 |
| `new_edge` | 0.81, 0.84, 0.93 | 16, 8.5, 11 |
| `added_column` | 0.10, 0.12, 0.13 | 17, 9.9, 10 |
| `sum` | 2.4, 2.3, 2.3 | 5.4, 6.1, 7.9 |
| `cold_start` | 2.2, 2.3, 2.4 | |
| `restore` | 3.9, 3.7, 3.8 | |

The rest ran side by side for at most 36 s: three lanes of `abuse` on 8 cores each, `writer` (`--runs 1 --seconds 4`) on 4, and `caches` on 4. The host stole 1 to 5 CPU-s.
**610029ee has two runs; its third was skipped for time.** The limit cut TypeScript's later cases in every run.

| `abuse`: others' calls, p99 in ms | afed090d, 1 connection | 610029ee | afed090d, 1,000 | 610029ee |
| --- | --- | --- | --- | --- |
| `alone`, in the worst lane | 5.0, 3.7, 4.6 | 3.8, 3.5 | | |
| `followers` | 119, 96, 100 | 4.6, 4.4 | 9.2, 43, 84 | 8.0, 8.2 |
| `rankings` | 3.3, 3.6, 4.3 | 3.2, 3.2 | 13, 15, 13 | 7.9, 9.2 |
| `churn-of-keys` | 5.4, 5.1, 4.8 | **13, 13** | 5.2, 5.0, 4.8 | **19, 20** |
| `wide-joins` | 4.1, 4.1, 3.6 | 7.5, 5.7 | 5.5, 7.8, 7.6 | 8.4, 7.6 |
| `large-queries` | 7.8, 6.2, 6.6 | 6.2, 6.2 | 8.0, 8.3, 7.9 | 7.5, 7.6 |
| `middling-calls` | 5.9, 6.1, 5.8 | 5.4, 5.7 | 6.3, 6.8, 6.4 | 7.2, 7.4 |

| Thousands a second | afed090d | 610029ee |
| --- | --- | --- |
| `writer/wasm` (400 are required) | 405, 285, 300 | **350, 355** |
| `writer/native` | 362, 363, 436 | 478, 465 |
| `writer/replay` | 1,452, 1,034, 940 | 1,497, 1,615 |
| `writer/edge` | | 846, 712 |
| `caches/rust/without_sockets` | 3,015, 3,312, 3,537 | 4,781, 5,208 |
| `caches/rust/with_sockets` | 825, 889, 959 | 852, 1,108 |
| `caches/rust/older_bindings` | | 1,529, 2,173 |
| `caches/typescript/u32_key` | 1,362, 1,699, 1,576 | 1,385, 1,353 |
| `u64_key` | 866, 1,067, 885 | 786, 890 |
| `two_column_key` | 1,096, 829, 1,033 | 782, 855 |
| `random_u64_key` | 1,038, 918, 1,270 | 743, 786 |
| `string_key` | 851, 827, 1,075 | 794, 984 |
| `identity_key` | 992, 979, 1,120 | cut |
| `u32_key/socket` | 1,117, 1,127, 905 | cut |

## steady.toml: f74b369 and 610029ee

10,000 players, as in the baseline's own runs, with the phase cut to 20 s. Each had the whole machine and its own bots. Audits clean, no refusal or healthy disconnect.
**This version is slower at this load**, with about half the cores and bytes.

| steady.toml | f74b369 | 610029ee |
| --- | --- | --- |
| p99 of the worst class, ms | 17.4, 19.5, 20.6 | 31.4, 32.5, 20.1 |
| p50 of the worst class | 3.0, 3.7, 6.8 | 15.5, 17.3, 15.0 |
| Slowest | 47, 46, 46 | 73, 80, 51 |
| Own result, p50 | 2.1, 2.7, 5.7 | 4.9, 10.2, 4.2 |
| Own result, p99 | 17.4, 17.7, 17.9 | 22.4, 23.9, 8.2 |
| Server cores | 11.4, 11.1, 10.1 | 5.8, 7.2, 5.0 |
| Server MiB | 931, 937, 919 | 1,072, 1,064, 1,075 |
| Bytes for each delivery | 19.2, 19.1, 18.9 | 10.0, 10.2, 10.0 |
| Thousand frames a second | 734, 709, 667 | 398, 440, 384 |
| CPU-s stolen, in about 30 s | 5, 35, 92 | 57, 218, 1 |
