# The baseline

The baseline is `f74b369`, the first commit that plays Emberfall from start to finish. It is compared here with `35b97af`.
Every run that was made is listed.

Hardware: one otherwise idle KVM guest with 32 AMD EPYC vCPUs, 125 GiB, ext4 and Linux 6.18; release builds by Rust 1.95.
Three voters, no edges and all bots shared it, over loopback. The commits took turns. The host had other tenants: the
guest's CPUs waited for it 2, 7 and 96 CPU-seconds in the baseline's three turns (37 s each), and 5, 253 and 384 in
the later commit's (276 s each, fault runs included). Each commit was measured with its own bots.

## Steady load

```sh
./run workloads/steady.toml --players 10000 --seed S --report steady.json
```

Latencies are in ms, each the worst of the five classes. Cores and RSS are for the three nodes together.

| Commit | Seed | p50 | p99 | p99.9 | Max | Cores | RSS, MiB | Frames/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `f74b369` | 101 | 2.7 | 17.4 | 25.3 | 49.4 | 11.4 | 923 | 725,474 |
| `f74b369` | 102 | 3.1 | 17.3 | 29.3 | 90.6 | 11.5 | 948 | 726,561 |
| `f74b369` | 103 | 5.7 | 20.1 | 27.1 | 50.4 | 10.4 | 938 | 685,358 |
| `35b97af` | 101 | 2.5 | 14.3 | 26.5 | 42.5 | 10.7 | 933 | 721,641 |
| `35b97af` | 102 | 2.8 | 14.1 | 22.0 | 35.8 | 10.9 | 893 | 720,944 |
| `35b97af` | 103 | 4.2 | 12.6 | 16.9 | 32.8 | 9.9 | 882 | 702,674 |

All six exited with 0: no audit violation, election, refusal or healthy disconnect. Both commits meet a p99 of 50 ms.
The median p99 fell from 17.4 to 14.1 ms and the worst from 20.1 to 14.3; the ranges do not overlap. Those of p50, p99.9,
cores and RSS do, so three runs show no gain in them.

## Faults, at `35b97af` only

```sh
sed 's/^seconds = 30$/seconds = 230/' workloads/steady.toml > long.toml
./run long.toml --players 10000 --faults S --report faults.json
```

The workload's seed stays 1. All three runs exited with 0: no audit violation, refusal or healthy disconnect.
Latencies are the healthy clients', in ms, in the worst class.

| Fault seed | Faults | On the primary | Elections | p50 | p99 | p99.9 | Max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 23 | 16 | 28 | 5.0 | 16.3 | 25.9 | 251 |
| 102 | 23 | 16 | 16 | 6.6 | 21.3 | 37.4 | 221 |
| 103 | 23 | 13 | 15 | 6.5 | 20.9 | 30.9 | 250 |

Times are in ms, as median / worst. `Serving again` runs from the end of the fault.

| Role | Kind | Count | Commits resumed | Caches live | Serving again |
| --- | --- | --- | --- | --- | --- |
| primary | `kill` | 8 | 82 / 145 | 855 / 1,390 | 1,267 / 1,832 |
| primary | `old_disk` | 8 | 94 / 171 | 931 / 1,664 | 2,041 / 3,363 |
| primary | `empty_disk` | 11 | 84 / 169 | 1,079 / 2,076 | 1,152 / 2,113 |
| primary | `cut` | 7 | 237 / 247 | 2,698 / 3,161 | 5 / 15 |
| primary | `pause` | 11 | 225 / 256 | 2,565 / 3,015 | 17 / 37 |
| standby | `kill` | 5 | 7 / 11 | 778 / 931 | 1,502 / 1,993 |
| standby | `old_disk` | 6 | 5 / 7 | 212 / 979 | 945 / 2,299 |
| standby | `empty_disk` | 2 | 2 / 2 | 358 / 710 | 1,805 / 2,644 |
| standby | `cut` | 7 | 2 / 3 | 1,780 / 2,493 | 121 / 158 |
| standby | `pause` | 4 | 3 / 5 | 1,036 / 2,262 | 11 / 18 |

In the worst of 45 losses of the primary, commits resumed in 256 ms (the limit is 1 s) and caches were live in 3,161 ms
(5 s). What these runs leave open:

- The primary was killed 27 times, counting the two disk faults, but cut off only 7 times and paused 11. The silent
  kinds do not reach 20 trials by themselves.
- The p99 is over a whole run, not over the seconds in which a standby was lost.
- In 11 of the 24 standby faults, caches were live within 20 ms. That node probably held no clients, which lowers the medians.
- Seed 101 counted 12 more elections than faults on the primary, and seed 103 two more. The report then counted a
  term again when a restarted node climbed back to it, which would explain them; the runs were not repeated after that fix.
- A fault lasts 3 s, so a recovery that takes longer, as one `cut` and one `pause` did, may have been helped by its end.
