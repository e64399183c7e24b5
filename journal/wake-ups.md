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

`./bench width` ran in turn on 12 cores of a machine whose load average was 50 to 320. **So the rates mean little, and no quiet machine has confirmed any of this.** The times are CPU time.

| µs | afed090d | Soon after c78fe212 | Medians |
| --- | --- | --- | --- |
| The writer, for a commit | 3.63, 2.84, 2.96, 3.23, 3.11 | 2.09, 2.94, 3.10, 2.36 | 0.85 |
| An edge's committed thread | 3.15, 2.89, 2.74, 2.70, 2.88 | 1.46, 1.97, 1.93, 1.76 | 0.64 |
| A standby's | 1.47, 1.42, 1.29, 1.47, 1.34 | 0.85, 1.12, 1.26, 1.07 | 0.77 |
| The writer, for a row in ticks of 10 in key order | 1.62, 1.29, 1.24 | 0.64, 1.00, 1.04 | 0.78 |
| The same in ticks of 5,000 | 0.90, 0.73, 0.74 | 0.38, 0.34, 0.45 | 0.51 |

The mix made 82, 170, 250, 221 and 232 thousand commits a second, against 236, 211, 271 and 330. So neither 1.4 times the commits nor half of the edge's time is shown.
A fifth run got stuck with calls under way, as one earlier run had. The benchmark never repeats an input, so an election or a lapsed lease would do that, but neither run was traced.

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

Round 2 shows a weakness. Half of the edges hang on each standby, so a standby that is slow but not silent holds the writer back. That is our reading of its figures, and was not reproduced.

`capacity.toml` was tried once in round 1, and 78% of its calls were refused. With 10,500 players on each machine of 4 cores, the bots ran 1.9 s late and the writer was held for half of the time. It needs more machines, and is not answered.
