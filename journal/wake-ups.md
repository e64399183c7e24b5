# A busy thread wakes no others

**Problem.** The writer made 1.25 times afed090d's commits, and 1.4 was the aim. Its [own profile was flat](wider-writer.md), so we expected to need a second thread for admission and encoding.

A profile of the real node showed something that no benchmark of the writer alone could. A saturated writer spent 22% of its time in the kernel, and 12% in waking the replica's thread
after each slice of 400 µs. In these VMs that takes the waker about 60 µs.

| Option | Result |
| --- | --- |
| Longer slices | Only reasoned about. Slices of 2 ms would leave 3%, and add a millisecond to every call under load. |
| The receiver sleeps on a timer while more mail is promised | Only reasoned about. Each kind of receiver would need it, and the committed thread has many. |
| A helper delivers the mail of a thread that is two thirds busy, and a timer wakes the helper | Chosen. In one pair of runs on a busy machine the writer went from 3.10 µs a commit to 2.40, and an edge's committed thread from 1.82 to 1.65. |
| A busy writer spins where it would sleep | Not built. It waited 10 to 18% of the time for a CPU after its sleeps, but under 1% once it had a backlog, so no rate would be gained. |
| Thin LTO with one codegen unit | Nothing: 426, 307 and 328 thousand commits a second, against 410, 335 and 395. The build took 305 s and not 180. |

The helper adds up to about 250 µs to a hop, and takes 5 to 10% of a core, but only while its thread is that busy. The allocator and huge pages were [settled earlier](server-cpu.md).

## Fewer instructions

Callgrind counted about 5,800 instructions for a commit on an edge, and 10,000 on the writer, of which 2,100 were the game's. These were changed together, and **were not timed one by one**.

| Change | What the old way took, for a commit |
| --- | --- |
| A column's end is found with no jump by its width, and a patch looks only at the bytes that differ | about 350 instructions to write a patch, and as many to apply it |
| A topic's code is taken in one walk over the row | 370 |
| The history is written in a plain loop | 500 |
| Acknowledging all of a stream's outcomes reads none, and a committed outcome is coded in line | about 250 on each node |
| Undo steps own nothing, so forgetting them takes no pass | 1% of the writer |
| A row that logic reads goes straight into the module's memory | 70 |
| A sweep in slot order keeps no table of the keys that it wrote | a hash and an insert for each row past the 16th |

The profiles afterwards were led by waits for memory, so fewer instructions gained less than their share.

**Not built.** A thread that decodes ahead of replay could take 7% of an edge's thread, and hand it back through another core's cache. Finding slots there would race with the writes. Routing on another thread
needs the world as of each commit that moves a view. A hint of region was not tried.

## Against afed090d

`./bench width` ran in turn on 12 cores of a machine whose load average was 50 to 320. **So the rates mean little.** The times are CPU time.

| µs | afed090d | Soon after c78fe212 | Medians |
| --- | --- | --- | --- |
| The writer, for a commit | 3.63, 2.84, 2.96, 3.23, 3.11 | 2.09, 2.94, 3.10, 2.36 | 0.85 |
| An edge's committed thread | 3.15, 2.89, 2.74, 2.70, 2.88 | 1.46, 1.97, 1.93, 1.76 | 0.64 |
| A standby's | 1.47, 1.42, 1.29, 1.47, 1.34 | 0.85, 1.12, 1.26, 1.07 | 0.77 |
| The writer, for a row in ticks of 10 in key order | 1.62, 1.29, 1.24 | 0.64, 1.00, 1.04 | 0.78 |
| The same in ticks of 5,000 | 0.90, 0.73, 0.74 | 0.38, 0.34, 0.45 | 0.51 |

The mix made 82, 170, 250, 221 and 232 thousand commits a second, against 236, 211, 271 and 330. So neither 1.4 times the commits nor half of the edge's time is shown.
A fifth run got stuck with calls under way, as one earlier run had. That was [the benchmark's own fault](bugs/the-width-benchmark-got-stuck.md).

### On a quiet machine

Three runs each in turn on an otherwise idle VM of 32 cores. Calls ran for 6 s and ticks for 2 s. Other changes to the nodes lie between the two commits.

| | afed090d | f6765733 | Medians | Aim |
| --- | --- | --- | --- | --- |
| Thousand commits a second | 328, 345, 336 | 402, 405, 420 | 1.21 | **1.4, missed** |
| The writer, µs a commit | 3.04, 2.89, 2.97 | 2.41, 2.47, 2.38 | 0.81 | |
| An edge's committed thread | 2.94, 2.84, 2.83 | 2.05, 1.79, 1.68 | 0.63 | **0.5, missed** |
| A standby's | 1.47, 1.42, 1.47 | 1.04, 1.46, 1.01 | 0.71 | |
| Thousand rows a second in key order, in ticks of 10 | 840, 940, 714 | 1,238, 1,334, 1,307 | 1.56 | 1.5 |
| of 500 | 1,523, 1,556, 1,278 | 2,314, 2,376, 2,199 | 1.52 | 1.5 |
| of 5,000 | 1,503, 1,735, 1,269 | 2,600, 2,776, 3,401 | 1.85 | 1.5 |
| At random, in ticks of 10 | 722, 794, 701 | 940, **580**, 1,178 | 1.30 | **1.5, missed** |
| of 500 | 984, 1,070, 903 | 1,716, 2,010, 1,761 | 1.79 | 1.5 |
| of 5,000 | 989, 1,043, 833 | 2,250, 1,920, 1,868 | 1.94 | 1.5 |

8a7ae4e5, from before the work on this page, had [1.25 times the commits and 0.59 of the edge's time](wider-writer.md#with-the-later-work-on-the-views-and-the-commit-path) on such a machine, in runs that varied more.
**So on a quiet machine this work shows no gain in the mix.** The two builds were not run in turn. What the helper gains may depend on how dear a busy host makes a wake-up.

## Each prefetch, on the whole workload

Real nodes switched one piece off at a time, by turns, within one run of `./bench width`. These are times in percent in two runs. A switch that did nothing read 99 to 100 on the writer, and 95 to 103 on the edge.

| Without | The writer | The edge's committed thread |
| --- | --- | --- |
| the rows of a stream's last calls | 116, 117 | |
| the rows that arguments name | 110, 110 | |
| the first pass, for indexes' lines | 108, 109 | 107, 100 |
| the third pass, for a stream's outcomes | 107, 104 | 116, 115 |
| gathering changes to indexes; in replay, fetching them | 113, 112 | 113, 107 |
| a counter's next 16 keys at once (new) | 102, 102 | |
| topics' places | | 104, 106 |
| the inputs' own lines (deleted) | 100, 99 | |
| the caller's connection (deleted) | | 100, 95 |

Fetching one next key had twice shown nothing, since a lone prefetch waits for its address's translation. Tracing's own functions had 0.11% of the nodes' samples in `action.toml` with 2,500 players. That leaves out what is inlined, and its messages.

## The question for separate machines

With 20,000 players of `action.toml` the writer was the limit, though its thread ran for only 79% of the time. One machine cannot play that load, since the bots and edges need 70 cores.
So: with the helper, are any calls still refused there, and where does the rest of the writer's time go? The same machines then play `surge.toml`, and edges that stall.
The layout has 100 server cores: 3 voters of 8, and 19 edges of 4.

The first round's profile was lost, so a second took it. That showed that the module had been published without its mark of having no statics. A third round asks what the figures are with the mark.

## What they answered

These are all the runs, of 8 to 16 s, with TLS and an MTU of 1,500. Every audit was clean. Traffic goes through tunnels that use the machines' own cores.

| Round | Build | Refused | An own result's p50 and p99, ms | The writer was busy | Also |
| --- | --- | --- | --- | --- | --- |
| 1 | afed090d | 31% | | | |
| 1 | with the helper | none | 68, 268 | 85% | |
| 1 | the same | none | 61, 614 | 84% | each edge stops for 100 ms a second |
| 2 | the same | 22% | | 65% | the host took about 2.5 cores of a standby, and the writer was held for 21% of the time |
| 3 | b2e25857, marked module | none | 26, 187 | 67% | |
| 3 | the same | 0.3% | 45, 569 | 72% | the host took 1.5 cores of the primary |
| 3 | the same | none | 51, 418 | 70% | each edge stops for 100 ms a second |
| 3 | the same | none | 44, 2,802 | 69% | the host took 1.6 of one edge's 4 cores |

So the writer is no longer the limit: in the best run calls waited 1.8 ms for it, where they had waited 73. **The p99 of 50 ms is far off.** There the slowest traced calls waited 121 ms for an edge's committed thread, which
was at most 67% busy, and their watchers' frames 117 ms more. Earlier rounds on such machines were packed in the same way as rounds 1 and 2. A `.wasm` file straight from cargo has no mark, so its writes are journalled.

Round 2 shows a weakness. Half of the edges hang on each standby, so a standby that is slow but not silent holds the writer back. That is our reading of its figures. Edges [now leave such a standby](bugs/edges-stayed-with-a-slow-standby.md).

`capacity.toml` was tried once in round 1, and 78% of its calls were refused. With 10,500 players on each machine of 4 cores, the bots ran 1.9 s late and the writer was held for half of the time. It needs more machines, and is not answered.

## Where the p99 goes

This reads round 3 again; nothing was run anew. These are means of the traced calls in ms, with the slowest hundredth in brackets.

| The run's p99 | Writer | Sync | Links | The edge's committed thread | Session thread and result | Watchers' frames |
| --- | --- | --- | --- | --- | --- | --- |
| 199 | 1.8 (1.7) | 2.6 (3.1) | 7.5 (15) | 8.5 (121) | 4.8 (28) | 21 (117) |
| 569 | 16 (25) | 6.6 (6.4) | 17 (217) | 17 (247) | 5.9 (31) | 20 (131) |
| 2,802 | 11 (21) | 3.5 (3.3) | 14 (52) | 20 (225) | 6.9 (34) | 21 (115) |

- **An edge's committed thread is nearly full, though it shows as two thirds busy.** On the one edge that was sampled in the best run, it ran for 56 to 63% of each second and **waited for a CPU for another 19 to 28%**.
  Three session threads, the replica and the tunnel shared its four cores, and the host took 0.4 of them. With a sixth of its time to spare, a thread needs 100 ms to work off a stall of 20.
- **The worst edge sets the p99**, since each has 5% of the players. In the best run, the eight edges that lost at most 0.05 cores to their hosts had p99s of 76 to 90 ms. The five that lost 0.2 or more had 109 to 358.
  In the last run one edge lost 1.6 cores and stayed about 2.5 s behind. Its players had 2,966 ms and the others 199 to 594. The writer rightly did not wait for it, but none of its players was moved. The traces missed it altogether.
- **A robbed primary or standby delays everyone.** In the second run the primary lost 1.5 cores, and no edge was under 200 ms. In the third it lost 0.55, and a standby 1.3.

What would remove it, most promising first:

1. **Fewer, larger edges**, with no more session threads than their cores less three. Each edge applies the whole log, so 19 of them spend about 11 cores on the same work. Nine of 8 cores would leave the committed thread a core of its own, though with twice the viewers.
2. **Replace machines whose host takes over 0.1 cores** before a run counts. The report has that figure for each node.
3. **Move players off an edge that stays over about 100 ms behind** while others have room. Today it serves until it is seconds behind.
4. **Divide that thread's work.** Its profile is flat: the views' `write_commit` has 12%, and reading ahead 10%. Even unrobbed edges had 76 ms, so the first two may not reach 50.

Five times the peak has the same 300,000 calls a second, but more rows for each call, ten times the rows and ten times the viewers. At 2.4 µs a commit the writer would be 72% busy on a quiet machine, and more on 15 million rows.
In its one run the writer waited for the nodes for 52% of the time, and traced calls spent 80 ms on links, with the edges' committed threads 39% busy at only 52,000 commits a second.
So measure one edge's time for a commit with 10,000 viewers first. That decides how many edges are needed.
