# Stages around the writer

**Problem.** After the [short paths](short-paths.md), the writer took 0.76 of 39af10a5's time for a call of the action mix, where 0.65 was the aim, and it was what limited `./bench width`.
The plan was to leave only logic and its rows on its thread: an *intake* would decode, drop repeats and admit, and a *recorder* would keep outcomes and encode records.

The intake was built, and the recorder was not. Alone, the writer now takes 0.82 to 0.93 of its time before this work. **In a node the action mix gained next to nothing, and still misses 0.65.**
5655e407, which has the speed of 39af10a5, and fbc37979 ran in turn on a VM of 32 cores. The host withheld 66 s of CPU from the first run of fbc37979.

| | 5655e407 | fbc37979 | Ratio | Aim |
| --- | --- | --- | --- | --- |
| `width/action`: the writer, ns a call, three runs | 2,613, 3,320, 3,127 | 2,633, 2,280, 2,313 | 0.74 | 0.65 |
| `width`: thousand commits a second, one run | 301 | 465 | 1.55 | 1.5 |

Why the gain does not show in `width/action` was not traced. The writer is a third busy there, so it sleeps between rounds and wakes the replica's thread itself, and [that is dear in these VMs](wake-ups.md).
Leaving its mail to the helper at such a load would probably lower the figure. It would add no capacity, and would delay every call, so it was not done.
The replica's thread, the links and checkpoints were not profiled at the new rate. Before the intake, at 267,000 commits a second on a busy machine, the primary's replica took 0.51 µs a commit and its log 0.30, beside the writer's 1.52.

## How the steps were measured

A small program played recorded inputs on the writer alone, in a world of 3 million rows, for 900,000 calls, or in a larger one for 2,400,000. The machine's load average was 60 to 110, and one build's time ranged from
800 to 1,900 ns a call. So the builds of one table ran together on one core. Compare within a column only. Instructions were counted with callgrind.

| ns a call, three runs | Action mix | Usual mix | `capacity.toml`: 15 million rows | Its own gain, by the sums |
| --- | --- | --- | --- | --- |
| 68a60bfa | 1,322, 977, 885 | 1,776, 1,864, 1,747 | 3,361, 3,158, 4,469 | |
| With the intake (a8a21099) | 1,173, 829, 798 | 1,590, 1,652, 1,723 | 3,021, 2,919, 4,057 | 12%, 8% and 9% |
| And outcomes and places in the stream (057e0c67) | 1,109, 773, 789 | 1,524, 1,576, 1,645 | 2,859, 2,634, 3,479 | 5%, 4% and 10% |

The intake's gain is too high here. The first row's allocator let half of all rows straddle two cache lines, which a node's does not. With that allocator in both,
the intake gained 3% on either mix (866, 992, 1,171 against 812, 973, 1,128, and 1,543, 1,556, 1,779 against 1,486, 1,510, 1,725). It takes about 450 of 7,130 instructions off the writer.
In a node it also spares the writer a message, and a buffer from another core, for every few calls. No run of the writer alone shows that.

## The intake

| Question | Choice, and why |
| --- | --- |
| On which thread? | The replica's. That has just read the inputs, and had to wake the writer anyway. A thread of its own would add a wake-up to every call, or a rule for when to use it. |
| Does it admit, or drop repeats? | No. Both depend on the stream, which hooks and undo change at any call, so the writer must look at it anyway. That look is 60 instructions. A copy in the intake would have to roll back with the writer, and would save none of them. |
| How does it follow a publish? | It does not have to. Each batch names the schema that it was checked against, and the writer checks again if that is not the one in force. The writer sends the intake each new one. |
| What bounds it? | A decoded call takes 80 bytes, and its input about 25. So those that wait may take an eighth of the writer's queue, and later batches go as they came. |
| Can a player make it slow? | It checks arguments of up to 256 bytes. Longer ones are left to the writer, which charges their sender. |

So nothing that the intake does can decide a result, and it needs no undo. A random test gives one writer an intake that hears of publishes late, and another none, and requires the same log of both.
The simulator gives the intake a thread of its own, which it delays and stalls.

## Outcomes and places in the stream

The samples lay on the first use of each line that had been fetched ahead, and on the prefetches themselves, which wait for the page tables. A call touched seven pages: its stream's likely slot, the stream,
its outcomes, its recent places, two rows and a mark. Now a stream has three adjacent lines, which hold up to 62 bytes of outcomes and the places. Longer outcomes go to a buffer, as all did before.
At first that buffer was given up whenever it was empty, so each call with a long reply allocated one. Now it stays until a short outcome comes.
That leaves five pages, and deletes a table of up to 32 MiB. Replay loses its third pass, so every committed thread gains too. The world's size counts a stream as before.

## The recorder was not built

Before building it we measured what it could gain at most, by leaving its work undone. The writer copied each request's numbers and each pair of rows into the batch as they were, and no thread read them.
So these figures lack the cost of handing two or three lines a call to another core.

| Against 057e0c67, in percent of its time | Action mix | Usual mix |
| --- | --- | --- |
| No patch, no header, and no outcome in the stream | 88, 86, 84; 92, 97, 98; 95, 91, 96, 94 | 90, 90, 98; 96, 95, 94 |
| No patch and no header | 99, 103, 98; 97, 98, 98, 96 | 102, 98, 99 |
| Everything done on the writer, but with numbers and patches written without branches | 100, 101, 103; 104, 99, 98, 99 | 102, 98, 102 |

A recorder that only encodes would be simple, and would gain 2% before its own cost. One that also keeps outcomes would gain about 6%, and 14% in the quietest sitting. But admission, the rations of memory, discards and the checksum all read a
stream's outcomes. The writer would need a second kind of stream that knows only their lengths, and a second checksum to compare with committed state. It would also take a core and a wake-up.
We judged that too dear for a few percent net. The third row was the attempt to get the same without a thread. It gained nothing, and was dropped.

We had guessed from instructions that encoding was the larger part, at about 550 a call. By time it is the outcomes, and much of their share had just gone with their page.

## Each cost beside its floor

These are instructions for a call of the action mix at 68a60bfa. The floors are estimates.

| | Then | Since | Floor |
| --- | --- | --- | --- |
| The module, with wasmtime's trampolines | 2,040 | the same | 500 |
| Serving 2.85 reads and 1.83 updates | 1,850 | the same | 600 |
| Entering the module | 650 | the same | 350 |
| Outcome, stream and record | 600 | about the same | 300 |
| Decoding, checking and the seed | 450 | in the intake | 0 |
| Fetching ahead | 400 | about the same, on fewer pages | 200 |
| Admission, accounts and the transaction's start | 700 | about the same | 200 |

The module's machine code was read too. No function in it is wasteful, but each has about 40 instructions of entry and exit, and each request about 170 on both sides together.
Entering once for many calls would save about 250 instructions, and needs the writer's loop to run inside a request. Neither that nor a cheaper request was built.
The goal of 0.39 needs both, and rows that the module reads and writes in place.

With 15 million rows the profile is as flat, but prefetches take 9% and hash indexes about 8%. Those indexes cost more there because 200,000 avatars are more than a table may leave unfiled.
Raising that bound would lengthen the pause before a publish or a first lookup in proportion, so it was left.

## The types

`Writer` had methods in 24 files, and each could reach all of its fields. Now `Executor` has what all work shares. `Timers`, `Sessions`, `Publisher` and `Attempts` own their state, borrow the executor,
and cannot reach each other or the queues. `Writer` is left in ten files that choose whose turn it is and charge for it. The executor's own methods still lie in eleven, beside the work that they serve.
