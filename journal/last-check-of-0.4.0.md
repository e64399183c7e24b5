# The last check of 0.4.0

A model that had written none of Worldkeep listed its promises, recorded what clients sent and got while nodes failed under load, and held the records against the list.
All runs used release programs on one machine, unless a row says otherwise. A seed fixes the choices of a run, but not its timing.

**No run showed a lost or repeated commit, a wrong answer or a crash.** The check found two bugs that cost time. A healthy client could get nothing for 30 seconds, which is mended.
A heavy overload could outlast the calls that caused it, which is mended only in part. One voter exited with an error, because it began with an empty directory on a full disk.
[On the final code](#the-repeat-on-the-final-code), six of seven runs passed, and the seventh, an overload, failed on time.

## The three rigs

| Rig | What it records |
| --- | --- |
| The [outside check](../tests/promises/README.md) | It has 13 clients with a codec of their own. It lacked growth, copies, promotions, the archive and TypeScript logic, so these were added to it. |
| The SDK rig | This is a later form of [the rig of 0.2.0](last-check.md#the-rig), which is not in the repository. About 360 clients on the Rust, TypeScript and C# SDKs, over HTTP and on the command line play on four to eight nodes. Each node has a network namespace, and each voter a file system that can hang or lose power. It too was given growth, copies and an archive. |
| [Emberfall's audit](../docs/emberfall.md#the-audit) | It checks thousands of bots, and so it covers load. |

## The promises

The brief's promises are the first six. The [reference](../docs/reference/promises.md) states them all, and says where they end.

| Promise | How the records were held against it | Rigs |
| --- | --- | --- |
| Durable | Every confirmed call is in the final history at its offset, and nothing settled while two voters could not sync. | all |
| Atomic | Calls that fail leave no row, ID, event or timer. Gold is conserved, and a large tick arrives whole. | all |
| Ordered | Offsets are dense, the order respects real time, and each client got exactly its transactions and their events. | all |
| In sync | Each cache, list, count and one-off answer equals a model at its offset, through resumes, moves and publishes. | all |
| Once | Repeated, cancelled and looked-up requests ran once at most, and all reports of one request agree. | all |
| Only time is lost | Every call gets an outcome, and every client plays again. An old or empty disk catches up before it counts. | all |
| Private | No client got a row that a rule hides. Timing was not checked. | outside, SDK |
| Never silent | After two lost disks, nothing settles before an operator's consent. | outside |
| Sessions and timers | Hooks alternate, and nobody stays online. Timers fire once and never early. | outside, SDK |
| Calls that expire | None ran over 100 ms late. | SDK |
| Edges | Their clients stay and commit while one voter fails. | outside, SDK |
| Publishes | A publish takes effect at one offset or not at all, also when voters fail during it. | outside, SDK |
| One voter | It keeps all of the above through crashes and power cuts. | outside, SDK |
| Growth | No call is lost or fails while machines lose power, and the first voter's disk from when it was alone then loses nothing. | outside, SDK |
| Copies | No commit rests on a copy or waits for one. | outside, SDK |
| Promotion | The new world has exactly the history up to the named offset, old voters stop, and new clients find all of the above. | outside, and at rest in the SDK rig |
| A rolling restart | It loses no call, and moves the clients that can move. | all |
| The archive and backups | The archive has each commit once, though its command is killed. Searches are exact, a restore gives exactly its offset, and damage is found. | outside, SDK |
| Logic in TypeScript | All of the outside check holds with it, and no call sees what an earlier one left in memory. | outside, Emberfall |

## The runs

Until the soak began, builds and other tests shared the CPUs, at load averages of 50 to 200 on 32 cores. Later runs had eight CPUs, or four where two ran side by side.

### The outside check

| Commit | Seed | Played | Result |
| --- | --- | --- | --- |
| 75d2ea14 | 9001 | The three new chapters | `copies` failed through a mistake in the new check, which took a promoted world's registers to start at 0. The other two passed. |
| 75d2ea14 | 9002 | `crashes` in TypeScript | Passed. |
| 75d2ea14 | 9003 | The three new chapters | Passed. |
| 75d2ea14, unoptimised | 1 | The three new chapters | Passed. |
| 75d2ea14 | 9011 | All 19 chapters | 18 passed. `shares` failed on time, because of [the new bug](#a-client-that-is-never-woken). |
| 75d2ea14 | 9012 | Eight chapters in TypeScript, the new ones among them | Passed. |
| a5aaf8fe | 9021 | All 19 chapters, on three CPUs that 14,000 bots also used | 18 passed. `shares` failed on time: it must log in over 200 times a second to reach a limit, and managed 111. |
| a5aaf8fe, and 0.3.0 | 9022 | `shares` on two busy CPUs, to compare those logins | They took 13 s and 9 s. The first run was stopped after 140 s, in its last step. The second later failed at "a player makes long calls", which was not traced. |
| f2bc2890 | 9023 | Five chapters in TypeScript, twice through their faults | Four passed. In `mayhem`, [an empty voter met a full disk](#an-empty-voter-on-a-full-disk) and exited. |

### The SDK rig

| Commit | Seed | Played | Commits | Result |
| --- | --- | --- | --- | --- |
| 75d2ea14 | 9101 | Nothing | 0 | The rig's publish lacked `dry_run=false`, which this release requires. |
| 75d2ea14 | 9102 | Publishes, a drain and a purge, with an archive | 72,567 | Passed. |
| 75d2ea14 | 9103 | Growth through a pause, a kill and two cuts, with an archive | 139,641 | Passed. |
| 75d2ea14 | 9104 | Three copies, 8 faults and a promotion | 161,989 | The rig took it for a death that both edges stopped after the promotion, as the manual says they do. It found nothing else. |
| 75d2ea14 | 9105 | A spare, an archive and 10 faults | 234,420 | Passed. |
| 75d2ea14 | 9106 | The action pace, ticks of 2,500 rows and 7 faults | 183,047 | Failed on time. Two calls waited 12 and 23 s. In both cases a client came back about 30,000 commits behind, and waited 5.7 s for its Welcome. That was a known issue, and faa7a052 has since mended it. The second also sat through the next fault, in which all disks were full. |
| f2bc2890 | 9107 | Growth through four faults and a rolling restart, at the action pace | 221,346 | Failed on time, [in an overload](#four-cpus-are-too-few-for-the-action-pace): 1,559 calls were refused after the last fault, and a query was suspended. |
| f2bc2890 | 9108 | Ticks of 7,000 rows and 4 faults | 106,924 | Failed on time. 41 calls were refused after the last fault, and three rankings were suspended, as the [known issues](../docs/known-issues.md#large-ticks-and-rankings) say. A call waited 21 s, into a fault that drained all nodes but one and killed that. One expired 201 ms early, which its round trip of 854 ms allows. |
| f2bc2890 | 9109 | One voter and 11 faults | 208,092 | Passed. |
| f2bc2890 | 9110 | Overload: seven nodes on one CPU, and 4 faults, of which one is 24 overlapping ones | 101,095 | Failed on time: 3,398 calls were refused after the last fault, since the overload went on. |
| f2bc2890 | 9111 | Copies, an archive, 5 faults and a promotion, at the action pace | 129,127 | Failed on time, in an overload: 735 calls were refused after the last fault, and a ranking was suspended. |
| 408b4770 | 9111 | The same on eight CPUs, to trace that | 583,309 | Passed. |
| f2bc2890 | 9112 | 3 faults, and 44 spoiled copies of the record | 50,352 | Failed on time: a call waited 15 s through two outages in a row, between which the rig dropped its connection. One spoiling, of a call's expiry, was missed, which was not traced. |
| f2bc2890 | 9113 | Links of 12 ms with 0.5% loss | not judged | Failed on time: [far nodes were still behind](#far-nodes-on-a-busy-machine) 45 s after a cut. |
| f2bc2890 | 9113 | That cut twice on eight CPUs, to trace it | 104,217 | Passed. |

A run that passes may still count things that the manual allows: snapshots at a publish, and unknown outcomes for two programs that share a save.

### Emberfall

The ten-minute runs had a quarter of their files' players, for eight CPUs in place of 32. The map and the timers shrink with the players. Bots shared those CPUs, so the latencies are no benchmark.

| Commit | Seed | Played | Commits | Audit |
| --- | --- | --- | --- | --- |
| 75d2ea14 | 9201 | `soak.toml` with 10,000 players and TLS | 9,261,582 | Clean. Nothing was refused, and the five phases had a p99 of 135, 91, 58, 71 and 94 ms. |
| 75d2ea14 | 9202 | `action.toml` for ten minutes, with 2,500 players and 20 faults of all five kinds | 22,480,506 | Clean. Nothing was refused, and the last cache was live within 965 ms of each fault. The bots were the limit. |
| f2bc2890 | 9203 | The same with TLS, and only pauses and cuts, so that no restart hides a leak | 22,486,622 | Clean. Nothing was refused, and the last cache was live within 1,787 ms. The bots were the limit. |
| eb725dfd | 9213 | Logic in TypeScript, with 6,000 players and 6 faults | 559,391 | Clean. |
| eb725dfd | 9214 | `mixed-ticks.toml` over WebTransport, with 2,000 players and 4 faults | 109,696 | Clean, with every client checked row by row. |
| eb725dfd | 9215 | A rolling restart at the action pace, with 2,000 players | 1,802,750 | Clean. |
| eb725dfd | 9212 | Overload: the action pace over WebSockets, with 3,000 players, four nodes on two CPUs, and 4 faults | 1,221,818 | Clean, with 1,471,376 calls refused. |
| eb725dfd | 9211 | Overload: 14,000 players with TLS, three nodes on two CPUs, and an emptied primary | 1,224,167 | Failed on time: 3,537 clients had not caught up. |
| eb725dfd | 9216 | The same with 16,000 players, who all reconnect, and all nodes killed | 639,883 | Failed on time: 7,263 clients. |
| a5aaf8fe | 9211 | As 9211, with 4 faults. Another test took the bots' CPUs. | 1,066,455 | Failed on time: 3,731 clients. |
| a5aaf8fe | 9217 | As 9211, for 30 s and without faults | 396,673 | Failed on time: 1,601 clients. |
| 0.3.0 | 9217 | The same | 514,908 | Failed on time: 2,381 clients. |
| 408b4770 | 9211 | As 9211, with 4 faults, after the mends of that overload | 793,843 | Clean, with 525,873 calls refused. |
| 408b4770 | 9216 | As 9216, after those mends | 426,973 | Clean. |

### Memory

These are the voters' resident sizes in MiB, as the median of each minute's samples.

| Run | Minute 1 | 2 | 3 | 5 | 7 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| The soak | 420, 427, 419 | 430, 438, 434 | 437, 439, 441 | 443, 445, 441 | 443, 447, 441 | 446, 447, 439 |
| The action game, 9203 | 264, 284, 273 | 297, 293, 289 | 318, 302, 302 | 329, 306, 323 | 331, 313, 326 | 333, 321, 336 |

The soak is level from its third minute. The action game gained 37 to 69 MiB in all, and at most 1 MiB on any voter from its eighth minute to its tenth.
Ten minutes cannot rule out a slower leak. In run 9202 each voter restarted at least every five minutes, and none passed 355 MiB.

### The repeat on the final code

These runs are of 3702dcb7, which has the last change to the product. Each had four CPUs. The ten-minute runs were not repeated.

| Rig | Seed | Played | Commits | Result |
| --- | --- | --- | --- | --- |
| Outside | 9301 | All 19 chapters | 513,082 | Passed. |
| Outside | 9302 | `mayhem`, `pressure`, `growth` and `copies` in TypeScript | 117,232 | Passed. |
| SDK | 9303 | A spare, an archive and 10 faults | 204,308 | Passed. |
| SDK | 9307 | Growth through a cut, an old disk and a rolling restart | 135,289 | Passed. |
| Emberfall | 9304 | The action pace with 1,200 players, TLS and 6 faults | 1,081,146 | Clean, with every client checked row by row. |
| Emberfall | 9306 | `mixed-ticks.toml` over WebSockets, with 1,000 players and a rolling restart | 54,420 | Clean. |
| Emberfall | 9305 | Overload: 7,000 players with TLS, three nodes on one CPU, and 3 faults | 433,095 | Failed on time: 122,102 calls ended over 30 s after the last phase, and 64 clients had not caught up. |

## What failed

### A client that is never woken

A player who asked for 300,000 rows was closed as lagging, though it read all the while. The first guesses were a starved machine, and the rule that closes a client
after a stall of 3 s in a burst. Both were wrong: clients that paused for 5 to 36 s got their snapshots. Of 150 more snapshots, 149 took 1 to 10 s, and one was closed after 30.9 s.

A small frame leaves a write that any thread may perform later. Larger frames then filled the socket, so the session was marked as blocked. The late write sent all of
those bytes, and the event that the socket had room found nothing to flush. So nothing lifted the mark, and the limit of 30 s on a stall closed the client.
The bug came with bd17ec04, and was never released. 719f1797 mends it.

### An overload that outlasts its load

With 14,000 players on two CPUs, clients give up their node as silent and connect again. The nodes' open files rose from about 4,700 to their limit of 19,745 within half a minute.
They stayed near it for over two minutes after the last call was due, and clients gave up 101,329 times. So the nodes seem to spend their time on handshakes that have been abandoned.
The audit found no other fault in these runs, but it cannot compare the final cache of a client that has not caught up.

The fault is as old as 0.3.0 at least. In one run each, that release committed 438,489 of the bots' calls, and a5aaf8fe 316,807.
Since 0670aa77 a client gives a slow node more time, and since 2256110a a node keeps no handshake waiting for longer than its client would. With both, the two runs that had failed
passed with the same seeds. In the first, open files peaked at 11,243. Players are [still disconnected](../docs/known-issues.md#a-node-is-short-of-cpu-time-or-bandwidth) while such an overload lasts.

Run 9305 on the final code had as many players for each CPU, but only one CPU, and still failed. No node passed 4,600 open files, so handshakes did not pile up.
The clients still held over 120,000 calls 30 s after the last was due, so the load had not ended either. Whether that is all of the cause was not traced.

### An empty voter on a full disk

`mayhem` emptied a voter's directory, started it, and made its writes fail for lack of space before it had created its first file. The voter named that file and exited with status 1.
It does the same in 0.3.0, loses nothing, and starts once there is room. The check takes every exit that it did not ask for as a failure, and was left as it is. So a seed that meets this race will fail again.

### Four CPUs are too few for the action pace

Runs 9107 and 9111 put seven or eight nodes and all clients on four CPUs, while the host withheld about 160 CPU-seconds from the eight. Calls were refused all through both runs, at 300 to 2,000 a second, and not only after faults.
On eight CPUs, and on a later commit, 9111 made over four times as many commits and passed.

### Far nodes on a busy machine

In run 9113, a far voter and three far edges were still over 14,000 log entries behind 45 s after a cut, and the voter lost its seat. The earlier check [saw the same](last-check-of-the-mends.md).
All their packets pass one process of the rig, which takes up to half a CPU, and the CPUs were full. On eight free CPUs the nodes served again after 5.5 and 5.2 s.
So the rig's starved link is the likely cause, but that is not proved.

## What was not covered

- Five voters are not built. Separate machines, and the brief's 40,000 players, were beyond eight CPUs.
- The two recording rigs play without TLS to clients. Browsers, the C library and Bevy did not play, though bots used WebTransport.
- The check did not cover what timing tells of hidden rows, reserved names, upgrades from earlier releases, keys, or searches by position.
- It left out nodes that are short of memory, an archive in S3, an archive's gaps, a promotion of one copy, and zones.
- Only the outside check lost a region under load. The SDK rig promoted a world at rest, and did not play logic in TypeScript.
- The new chapters' checks of searches and of the promoted history have not been shown to fail on a spoiled record, as the older checks have.

## `shares` and `mayhem`, looked at again for 0.5.0

[A later mend](bugs/missing-log-erases-a-promoted-world.md) lets an empty voter wait for room, which settles the failure of `mayhem`. The failure of `shares` at its long calls did not repeat, and stays untraced.
These runs had the release program of 5af1efd8 and logic in Rust, at load averages of about 60 to 150 on 32 cores.

| Chapter | Seed | Result |
| --- | --- | --- |
| `mayhem` | 9023 | Passed. |
| `shares` | 9022 | Passed. |
| `shares` | 1 | Every step passed, but a limit of 420 s that I had set ended the run while its record was being judged. |
| `shares` | 1, with a longer limit | Passed. |
| `mayhem` | 1 | Passed. |
