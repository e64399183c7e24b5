# Where the writer's microsecond goes

[A later round](wider-writer.md) replaced the rolling prefetching below.

**Problem.** At 200,000 players the writer refused calls, and every node replays every record. Its benchmark also
flattered it: calls came in one long piece, while a node gets a few at a time from each edge, and prefetching stopped at the
end of each piece. The benchmark now sends pieces of five calls on average, for both builds below.

The machine is a 32-core AMD EPYC VM whose speed drifts by a quarter from minute to minute, even when it is idle. So builds
ran at the same time on separate cores, where repeats mostly agree within 5%. Compare within a table only. Instructions
were counted with callgrind, on 2,000 players.

| Thousands of calls a second, seeds 11, 12 and 13 | Before | After |
| --- | --- | --- |
| 3 million rows: WebAssembly | 559, 508, 638 | 832, 745, 935 |
| natively | 640, 589, 762 | 962, 893, 1,172 |
| replay | 1,989, 1,583, 2,337 | 2,369, 2,224, 2,897 |
| 15 million rows: WebAssembly | 452, 482, 547 | 688, 684, 846 |
| natively | 503, 613, 640 | 818, 796, 1,011 |
| replay | 1,326, 1,571, 1,757 | 2,010, 1,998, 2,272 |

That is one and a half times, and short of the million that we wanted.

## Memory

A miss costs 150 to 230 ns here. The figures are for WebAssembly at 15 million rows, three runs each.

| Design | With, thousands of calls a second | Without |
| --- | --- | --- |
| Fetching rows that arguments name | 687 to 693 | 622 to 676 |
| Gathering changes to hash indexes, which are seven dependent misses each | 687 to 693 | 620 to 623 |
| Remembering a stream's rows as slots, and trying those before the index | 931 to 940 | 878 to 890 |

Prefetching now rolls: every eighth call moves all that is wanted one line deeper, so the thread works while it waits.
Steps of 4 and 16 calls were no different, and the non-temporal hint was no better. By itself, rolling gained little,
because samples then piled up behind the prefetches themselves: each holds the processor until its address is translated.
Issued back to back, they share that wait.

Replay cannot gather its changes to indexes, since the views read them after each record. It knows the records ahead, so
it fetches the same lines in stages instead.

Linear probing often ran into a second line, because segments fill in step and 12.5 million items leave them all at their
fullest. Buckets of one line replaced it. Alone they showed no gain, since the compiler made 45 instructions of comparing
eight hashes; they have SSE2 written out now. Segments four times as large cost 150 MiB at 15 million rows, and gained nothing.

## Instructions

The first guess was that memory was all. But a world of 2,000 players ran only a quarter faster than a large one. With the
new prefetching a call took about 13,000 instructions, at three a cycle, and its replay 4,800. These changes brought that
to about 10,000 and 4,100:

- An update was checked, compared with the old row, and compared again for its patch. One pass does all three.
- Short copies and comparisons are inline, and most numbers are read without a loop.
- Arguments are checked as one flat row.

| Tried | Result |
| --- | --- |
| Fat or thin link-time optimisation, or one codegen unit | 795 to 867, 837 to 851 and 817 to 866, against 845 to 873; the first two add minutes to a build |
| No clock reading for each call | 30 to 70 ns less, but budgets need it. A library that reads the time-stamp counter was looked at and not built: it would keep about half of that, and calibrates for up to 200 ms |

Only reasoned about: a writer that keeps no index that logic never reads would have to build it inside the first call that
does. Learning which column of one row is the key of the next would cover a stream's first call, at more work for every call.

What is left is flat. WebAssembly and its crossings are about a third, misses that no guess covers a seventh.

## In a node

With 300,000 calls a second on 9.6 million rows, and three voters and the bots on 20 saturated cores, the primary's writer
thread took 2.15 µs a call, against 2.56 before; a standby's took 0.80 against 0.96. The profile has the benchmark's shape.
A sixth is the kernel, mostly waking it for turns of about 65 calls, and the rest is evenly slower than alone. A core of its
own changed little (1.99 µs), so the cause is not settled. At 30,000 calls a second, with cold turns, a call takes over 3 µs.

## Pauses

The slowest millisecond's work at 15 million rows takes 1.5 to 2 ms, and an image's slowest slice under 1 ms. Index growth
and sweeps do not show. The exceptions, about 5 ms and once 22, are most likely first touches of a huge page that the VM's host has to
supply: a test program's took 5 ms each on fresh memory and 45 µs on memory just used. In two loaded runs of the new build,
42 s of writer threads in all, there was one. The old build's benchmark always had a round of 24 to 58 ms at that size. We put
that down to the table of trails, which used to double and is now made a page at a time.

## What the mends after 0.1.0 cost

Timed in turn with 0.1.0, commit eae4588 ran 528,000, 504,000 and 490,000 calls a second in WebAssembly, against 590,000,
573,000 and 547,000. Timings on a busy machine had varied by a fifth either way, and had hidden this.

A profile shows no single cause. Charging each call to its sender's exact account takes 3.4% of the thread, about half of that
in the pass that forgets full accounts. A record grew from 32.9 to 36.2 bytes, probably since stream IDs are now large, and
replay, which charges nobody, was slower too, by 2 to 14%. The rest was not traced.

Hashed accounts would be cheaper, but they gave players a stranger's refusals. Two changes won back a part. A record names its
stream [by a distance](histories.md), and has 32.3 bytes against 0.1.0's 32.4. While no player waits, brief calls are charged in pieces
of 30 µs, which took charging from about 5% of the profile to 1.5%.

On a busy machine, builds on separate cores differed by a fifth either way. So eight pairs of the two builds each shared one core, with
eight seeds. This version then ran 0.89 to 0.96 times as many calls as 0.1.0 in WebAssembly, with a median of 0.93; natively 0.94, and
in replay 0.97. **So it is still slower.** The profile is flat. The benchmark keeps large stream IDs, and reading long numbers takes 1.6% of it,
against 0.7%.

| Tried, in noisier runs | Median against 0.1.0 |
| --- | --- |
| Remembering the last stream that was found, and fetching the index line of a counter's next value | 0.93, from 0.82 to 1.04; not kept |
| One codegen unit for the writer, state, store and logic | 0.70, from 0.60 to 0.92; not kept |

## What each piece of prefetching is worth

One build had a switch for each piece. The machine was busy, so compare within a column. The first two are medians of five runs of the
writer's benchmark, in thousands of calls a second. The others are `./bench transfers` through three voters, in µs of CPU for each call,
two or three runs each.

| Without | Emberfall's mix | Its replay | Transfers: the primary's writer | All three committed threads |
| --- | --- | --- | --- | --- |
| nothing | 480 | 1,654 | 1.61 to 1.62 | 2.2 to 2.6 |
| the learner of key arguments | 437 | | 1.94 to 2.31 | |
| streams' trails | 409 | | 1.44 to 1.66 | |
| all of the writer's | 332 | | 2.13 to 2.15 | |
| replay's fetching of secondary indexes | | 1,393 | | |
| all of replay's | | 920 | | 3.5 to 3.6 |

In whole runs of Emberfall with 20,000 players, the committed threads took 1.72 to 1.83 times the writers' CPU, and 1.89 to 2.14 times
without the prefetching of views and members. So each of these shows on some workload, and none was deleted. The session threads took 74 to 77 s
with their prefetching and without. That settles nothing: the packet budget spends what is saved, and frames were not counted.
