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

## What a node did

A busy session thread claims [the CPU that it is on](bugs/nodes-in-containers-claim-the-same-cpus.md), by a name that other nodes see, and leaves it if it has to wait there. Light threads keep off claimed CPUs. That is lifted for
a thread that is busy or waits, and for all if no CPU is left to claim. The last rule follows a run on 4 CPUs that took 35 ms against 25, and has not been measured itself.

Turns of 300 µs for the commit path's threads (a3453af5) showed no clear gain on 32 cores, and were in both of the worst runs on 4. They were removed. The last three rows had them.

## Changes of measurement

These change the runner, and not the servers. Scoring is as it was.

- In a run of 250 players a core or more on 16 cores or more, the bots get seven CPUs in sixteen, one for each thread. They also get one each with `--server-cpus`.
- A large squad reads in rounds of up to 0.5 ms. That wait is scored.
- With `--veth`, threads of the kernel run the receiver's half of each frame on a quarter of the bots' CPUs, and look for packets every 0.3 ms. It saves the machine nothing.
  The servers' half of the bots' packets also runs on the bots' CPUs, as on loopback. `emberfall link` gives other programs the same link.
  At first those threads shared CPUs with the bots, who then sent 16 to 59 ms late with 36,000 players. That run has not been repeated. Since they have CPUs of their own, they no longer get a real-time priority.
- Where the runner divides the CPUs, the coordinator and its recorder run on the servers'.
- At a phase's end, the bots ask the kernel for the traffic only of WebSockets that they have used (629b0fec). Asking for all stopped each thread for many milliseconds, which was scored.
- Slow clients whose stall ends together read again one at a time (d7b8236e), so their backlogs no longer hold up the healthy bots of their thread. Such a stall may last [a second longer](bugs/resumed-clients-wait-without-limit.md).
  afed090d's bots have neither of these two changes, so they flatter a comparison with it. Their own share of the gain was not measured.

## Against afed090d

These runs were made in turn on one 32-core EPYC of family 25, with phases of 12 s, while the host took 0.1 cores at most. Each version had its own runner and bots.

| p99 (ms) | afed090d | Now |
| --- | --- | --- |
| `peak.toml`, by phase | 50.2, 54.5, 50.2, 59.6 | 30.1, 31.4, 33.8, 33.8 |
| The same again | 44.3, 56.1, 50.2, 50.7 | 30.1, 29.7, 34.0, 45.3 |
| `action.toml` | 124.9 | 21.4 |

The host matters more than any layout. On another machine, steady play took 32.5 ms with nothing taken, and the peak's phases 48 to 55 with 1.3 to 2 cores taken.

Pinning does not account for the gain. The layout was switched from outside every two seconds of one run, and the later second of each two was scored:

| p99 of each such second (ms) | afed090d, 14 bot threads | Now |
| --- | --- | --- |
| Nothing pinned | 40, 38, 36 | 31, 32, 29, 33 |
| Bots pinned, and the servers off their CPUs | 40, 41, 40 | 31, 34, 34, 32 |
| Session threads pinned too | 151, 326, 309, not traced | 32, 30, 33, 31 |

Nor does the nodes' own placement show on a quiet host: 30.5 ms without it, and 31.6 with it. It has not been compared on a busy one. If it gains nothing there, it should go.

## Placement is removed

It showed no gain on a busy host or on few cores either. These are single runs of 7 to 10 s, with p99 in ms. Commit 4066a6aa still has it.

| Run | With it | Other threads always kept off | Without it |
| --- | --- | --- | --- |
| 40,000 players on 32 cores, quiet; the three differ in other settings | 31, 43, 36 | | 36 |
| 46,000 on 8 cores by AF_XDP, quiet | 80 | | 76 |
| 44,000 likewise, while the host took 1 to 1.6 cores | 163 | 123 | 102 |
| 32,000 by sockets on that host | | 82 | 72 |

It wrote up to 9% more frames. But the run with 43 ms had single seconds of 120 and 129 with nothing stolen, where the run without it stayed under 43.

## What is left

At the peak a call's own result takes 5 ms, and the other players' frames wait about 19. The classes other than own results are within 2 ms of each other. All twelve
session threads are saturated, the bots take 11.3 cores, and all other threads 2.6. Fifteen session threads and thirteen for the bots wrote 6% more frames, but took
41 ms, since the session threads then waited for CPUs. The worst seconds are those in which a phase begins or ends, or slow readers come back.

Both of those were at least in part the bots' own. At each phase's ends they asked the kernel twice about every socket, and now ask only about those that were used. And 500 slow readers read their
backlogs in one round of the pool, where they now take turns. These change the measurement, not the servers.

## The six idle cores

At the peak twelve session threads are full while six cores idle, and we suspected the layout. These are single runs of 9 s of `steady.toml` with TLS, at 5655e407 on a 32-core EPYC. Runs in which the host took over 1.5 cores are left out.

| Session threads; bot threads | CPUs | Cores of waiting: sessions; bots | Thousands of frames a second | p99 (ms) |
| --- | --- | --- | --- | --- |
| 12; 14 (kept) | divided, bots pinned | 0.2; 0 | 1,136 | 42 |
| 15; 15 | all shared | 1.2; 1.8 | 1,155 | 125 |
| 18; 30 | all shared | 5.3; 9.5 | 1,188 | 77 |

More threads wrote 5% more frames at best, and the machine still used only 28 cores. This kernel lets a thread wait while other CPUs idle, so the idle cores are the slack that keeps waits short.

With a standby killed, the kept layout was valid: the bots sent 8 ms late, and the last cache was live after 2.0 s. With 16 or 20 session threads and 20 or 30 threads of bots, they sent 15 to 69 ms late, and it took 2.1 to 2.4 s.

## Why AF_XDP was slow at the peak

It was the runner. On veth pairs the kernel's receiving threads took four of the bots' fourteen CPUs, and the bots need over eleven. They sent 557 ms late, their acknowledgements came too late, players fell back to WebSockets, and p99 was 1,778 ms.
With fifteen CPUs for the bots, five for receiving and twelve for the servers, it was 54 ms. That is now the layout on veth pairs. It is a change of measurement.
