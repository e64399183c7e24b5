# A wider writer, and cheaper replay

**Problem.** Emberfall's mix was to commit 1.4 times as fast as in afed090d, and an edge's busiest thread was to take half as long for a commit.
About 60% of that thread is replay. **Neither was reached.** [Ticks](wider-ticks.md) gained far more, and [later work on wake-ups](wake-ups.md#on-a-quiet-machine) has the latest figures.

Commit 6d884507 and afed090d ran in turn on an otherwise idle VM of 32 cores, whose host was shared. The first candidate run in a cluster was under `perf record`.
Other changes to the nodes lie between the two commits, so only the first two rows are this work's alone.

| Three runs | afed090d | 6d884507 | Medians |
| --- | --- | --- | --- |
| The writer alone in WebAssembly, thousands of calls a second | 534, 505, 331 | 471, 539, 583 | 1.07 times |
| Replay alone | 1,614, 1,622, 1,514 | 1,949, 2,257, 2,106 | 1.30 times |
| Three voters and an edge, thousands of commits a second | 329, 370, 280 | 301, 381, 389 | 1.16 times |
| The primary's writer there, µs a commit | 3.02, 2.60, 3.50 | 3.30, 2.62, 2.56 | 0.87 |
| A standby's writer, which only replays | 1.22, 1.19, 1.44 | 1.12, 1.00, 1.02 | 0.84 |
| A standby's committed thread | 1.43, 1.39, 1.67 | 1.30, 2.10, 2.07 | **1.45; the cause was not found** |
| The edge's committed thread, with 1,000 clients | 2.73, 2.64, 3.26 | 2.56, 2.36, 2.42 | 0.89 |

One later run on a busy machine did not show that rise: a standby's committed thread took 0.98 µs, beside 0.82 for its writer.
The ranges of the writer's rows overlap. Side by side on a busy machine, changing cores every 60 ms, the writer alone took 2.39 µs against 2.73 before this work.

## The benchmark

`./bench width` joins a cluster as a follower and sends inputs as an edge does, so the nodes hold no code for it. Calls come in pieces of five.
To run it on afed090d, copy in `examples/emberfall/bench/src`, `play/src/queries.rs`, the module's `field.rs` and `lib.rs`, and `Follower::send_inputs`. Add
the benchmark's five new dependencies, drop the fields `claims` and `expires`, and write out `Publish::new`.

## The floor

Callgrind counted 14,200 instructions for a call and its replay after b9e3bd95, and 13,200 after d45a087b. The module's own were 2,400 before its share of that commit. At three
a cycle the writer's floor is still about 0.9 µs, and these machines ran at nearer one. No function of ours had more than 500. On the busy machine a miss took about 230 ns.

## What was tried

Separate builds on the busy machine differed by a tenth from run to run, so small gains could not be told apart.

| Change | Result |
| --- | --- |
| Fetch for a group of 64 in passes, not rolling. Replay takes the slots that were found. Streams are found by their ids' low bits (b103a44c) | Replay 993 ns to 737; in later pairs a tenth to a fifth less. The writer 3.64 µs to 3.27, in one pair |
| A write takes the row that was read last (166efade) | That search was 4.4% of the writer. The same commit had the mistake below |
| A patch written column by column, with no branch for one-byte values (b3ba7933) | Nothing: it took 400 instructions a row. Replaced in d45a087b |
| The module's memory is looked up once, and reads and updates have a small frame (b9e3bd95) | 2.92 µs to 2.79. The first was [unsound, and is gone](bugs/a-kept-pointer-into-a-modules-memory.md) |
| Short ways for keys of one number and for short rows; less indirection in the module; prefetches issued directly (d45a087b) | 7% fewer instructions. Replay took 5% less; the writer showed nothing |
| Fetch the index line of a counter's next key at each insert (67bcc2e4) | Nothing, as once before. The samples moved to the prefetch. Removed in f76c610a |

**A mistake hid the writer's gains.** The learner of key arguments was changed to compare an argument with the row that was read. After a call that deletes that row there is none, so crafting
lost its prefetching. The profile showed twice the misses in the index. Going back to hashes (67bcc2e4) gave 2.59 µs to 2.39.

## What each piece of prefetching is worth

One build switched a piece off for eight rounds at a time, in turn, within one run. That cancels the machine's drift: a switch that
does nothing read 96 to 107. These are times in percent, for three runs of the mix on one part alone. They were not repeated in a cluster.

| Without | The writer | Replay |
| --- | --- | --- |
| all reading ahead | 160 to 162 | 285 to 315 |
| the rows of a stream's last calls | 124 to 128 | |
| the rows that arguments name | 102 to 107 | |
| the inputs' own lines | 104 to 105 | |
| the third pass, for a stream's outcomes | 108 to 111 | 128 to 134 |
| gathering changes to indexes; in replay, fetching them | 110 to 113 | 124 to 130 |
| guesses from a key's number | 100 to 102 | |
| a counter's next key (deleted) | 99 to 100 | |
| (groups of 32; of 16) | 100 to 102; 98 to 102 | 99 to 105; 107 to 117 |

Rows over 30 bytes are now fetched in the third pass too. The mix has almost none, so that is not measured.

## Only reasoned about

- **Records that name slots.** Slots differ between nodes after a load or an undo. The index's share of replay is about an eighth.
- **A second thread for streams, admission and encoding.** Those are about 13% of the writer's profile, and every call's lines would cross cores twice more.
- **A thread that reads ahead of replay.** It would read indexes that the other changes, and would fill the wrong core's cache.
- **A profile-guided build.** An ordinary `cargo install` could get it only from a committed profile.
- **No hash index on the writer that logic never reads.** It is worth about 7% there, and is the next thing to try. The module's build would have to say which it reads.

## Overload

Offered 200% of its rate, the writer kept 56% of its speed in one run of `emberfall-writer-bench queued`, and 51% in another. By the samples of the second, a refusal took about 0.7 µs
and a call 2.8. That is the quarter that [it took before](queued-writer.md). The profile is flat: a refusal fetches about six lines, for its stream, its outcomes and its sender's account,
and is a record like any other. **Refusing was not made cheap.** One run after the changes below read 88%, but it also read 143% at 120% load, so its baseline was slow and it shows nothing.

We had guessed that refusals were what slowed a surge. So a shortened `surge.toml` was played by 10,000 real clients, with the writer made to share its CPU until it refused a third of the calls.
The functions that only sift and refuse had under 2% of its samples, since nodes soon limit the callers. The largest of our own, at 10%, was the one that [guesses slots](wider-ticks.md). Two fifths of that was in
reading guessed slots and their distances, though a call's rows have mostly been fetched by then.

| Change | Result |
| --- | --- |
| A call's first eight searches make no guess (9aaa04d3) | With the guesses, the surge's mix took 103, 103, 104 and 103% of the time, and the usual one 105, 106, 105 and 100%. Two runs with acknowledgements added read 100 and 99 |
| A refusal begins no transaction, and ranks are compared as floats (57125bc2) | About a third fewer samples in those two places, which had 7% at 200% load. No whole run could show it |
| A group goes on past nodes' refusals and acknowledgements (d0e48bc9) | The real surge had no sample in such inputs. With one to every ten calls, going without took 104 and 100%. Removed in eb688933 |

The percentages come from a switch within one run, as above. One that did nothing read 98 to 106.

## What it costs a publish

The module of 350 tables was compiled four ways at once on one CPU. It took 5.9 s of CPU time in afed090d, and 6.4 s now. Without d45a087b's inlining of requests it took 6.3, so that stays.
With the rewriting that undoes statics it took 9.5 s. A module gets that if it has statics, or if `worldkeep` did not build it. On a busy machine, real nodes published it so in 9.3 and 12.8 s, against afed090d's 5.3 and 5.4.

## With the later work on the views and the commit path

Three runs each in turn on a quiet machine of 32 cores, through three voters and an edge with 1,000 clients. Calls ran for 6 s and ticks for 2 s.

| | afed090d | 8a7ae4e5 |
| --- | --- | --- |
| Thousand commits a second | 331, 340, 334 | 473, 348, 417 |
| The edge's committed thread, µs a commit | 2.83, 2.85, 2.87 | 1.69, 1.87, 1.64 |
| A standby's, whose rise is not explained | 1.37, 2.33, 1.41 | 1.69, 2.19, 1.90 |

Ticks of 10, 500 and 5,000 rows had 1.27, 1.62 and 1.59 times the median rate in key order, and 1.54, 1.66 and 1.74 times at random.
