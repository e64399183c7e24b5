# Which thread runs on which CPU

## The problem

At the peak on 32 cores, threads waited for 3 to 4 cores' worth of time in run queues while 5 CPUs idled. The slowest session thread or squad of bots decides the p99.

These are single runs of 7 s of `steady.toml`, on three idle EPYC machines of family 25. Equal runs differ by 15 ms and more, so the waits say more than p99 does.

| Layout | Cores of waiting: sessions; bots | Thousands of frames a second | p99 (ms) |
| --- | --- | --- | --- |
| afed090d, 15 bot threads | 0.3; 0.4 | 1,070 | 56 |
| Cheaper frames, 14 bot threads | 0.3; 0.6 | 1,242 | 109 |
| 16 bot threads, and short turns for the commit path | 0.5; 1.6 | 1,223 | 47 |
| 14 bots pinned to the last CPUs, servers off those | 0.4; 0 | 1,265 | 57 |
| And session threads pinned | 0.5; 0.1 | 1,298 | 214 |
| And all other threads kept on the remaining 6 | 0; 0.1 | 1,343 | 270 |
| The same with 16 bots, leaving 4 | 0; 0.1 | 1,302 | 93 |
| Bots on CPUs 1 to 14, session threads pinned by the nodes | 0.6; 0 | 1,276 | 50 |
| And light threads kept off them | 0.4; 0 | 1,255 | 51 |
| 15 session threads and 13 bots | 1.6; 0 | 1,333 | 73 |

The collapses were first put down to one squad having the towns' players. But players are shuffled. The last CPU takes the disk's interrupts on these machines,
and with the bots off it no squad stood out. With only 4 CPUs left, the committed threads starved.

## What a node does

A busy session thread claims a CPU, by a name that all nodes on the machine see, and leaves it if it has to wait there. Light threads keep off claimed CPUs. That is lifted for
a thread that is busy or waits, and for all if no CPU is left to claim. The last rule follows a run on 4 CPUs that took 35 ms against 25, and has not been measured itself.

Turns of 300 µs for the commit path's threads (a3453af5) showed no clear gain on 32 cores, and were in both of the worst runs on 4. They were removed. The last three rows had them.

## Changes of measurement

These change the runner, and not the servers. Scoring is as it was.

- In a run of 250 players a core or more on 16 cores or more, the bots get seven CPUs in sixteen, one for each thread. They also get one each with `--server-cpus`.
- A large squad reads in rounds of up to 0.5 ms. That wait is scored.
- With `--veth`, threads of the kernel run the receiver's half of each frame on a quarter of the bots' CPUs, and look for packets every 0.3 ms. It saves the machine nothing.
  The servers' half of the bots' packets also runs on the bots' CPUs, as on loopback. `emberfall link` gives other programs the same link.
  At first those threads shared CPUs with the bots, who then sent 16 to 59 ms late with 36,000 players. That run has not been repeated.

## What is left

`peak.toml` took 51, 69, 58 and 58 ms by phase, where the aim was 35. Just before, afed090d took 134, 144, 87 and 96, but the host was busier then. All twelve session threads are
saturated, and the bots need as many cores again.
