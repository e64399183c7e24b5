# Game logic in TypeScript

**Problem.** SpacetimeDB, Nakama, Colyseus and Convex all take logic in TypeScript, and Worldkeep took only Rust. Whatever ran it had to keep the
sandbox, the deadline, and the promise that a failed call leaves no trace.

## Which engine

A prototype timed these on one path search, which took 11 µs in Rust.

| Engine | µs | Verdict |
| --- | --- | --- |
| QuickJS inside the module | 430 to 750 | Chosen. The host's limits and undo apply, and a stored module keeps its engine. |
| QuickJS in the node | 280 | It puts C outside the sandbox, and nothing undoes its heap. |
| V8, timed in Node | 16 | By far the fastest, but its crate downloads a built library, and nothing undoes its heap either. |
| AssemblyScript, timed in Node | 47 | It refused closures and exceptions, so it is not TypeScript. |

## Garbage, and state in globals

The prototype kept the JavaScript heap from call to call, as Rust's statics are kept. With 300,000 live objects a collection of cycles passed the deadline.
The journal undid it with the call, the next call started it again, and all 50 later calls failed.

| Option | Result |
| --- | --- |
| Return to the first memory every 256 calls, and after every call in `dev` and tests | The prototype's cure. It made 66,000 to 81,000 calls a second, against 50,000 when it returned after every call. A global would then hold state for a while in production only. |
| Return to it after every call, everywhere | Chosen. There is one behaviour and no mode. Each size of block has one fresh arena, so a call writes to few places. |

A change to a global that merely vanishes is still a trap, so it should fail. To compare the heap after each call was only reasoned about: reference counts change it
all the time, and libraries keep scratch vectors and caches that are harmless. So the build guards assignments to the game's own top-level variables, and freezes what those hold. Libraries are left alone.

- QuickJS drops a write to an immutable typed array in silence, which would be a wrong answer within the call. The engine's build changes that one line to throw.
- Freezing gives each object a layout of its own. 300,000 small frozen objects took 71 MiB and were refused, while the same in `scratch` fit.
- On this target QuickJS counted large blocks as empty, so a hook that made cycles around large buffers ran to 3 GiB without a collection. The engine now tells it their size.
- A promise swallows an exception without queueing a job, so `ids.forEach(async (id) => { write; reject })` committed half its work. A model that tested the first release found that. Any rejected promise now fails the call.
- The same tests also found that lodash reads the clock as it loads, which the top level refused. Libraries now get a fixed one.

## A save must be live in 2 s

Compiling the engine takes about four CPU-seconds. The prototype stored the game as the module's data segment, so every save was a new compilation.
The image is now a custom section after an unchanged engine, and a node keeps the last engine's machine code. No cache on disk was built, since a node would have to trust machine code that it had not made.

## Errors

The host stops a call at its deadline wherever it is, so there is no exception to take a stack from. QuickJS's frames are still in memory then. The host calls one more export before
it undoes the entry, which walks them without allocating. Keeping functions' names through the bundler would cost a property definition for each closure, so a name that clashes shows as `name2`.

## Tests

The test kit could have been the real client over a pipe. That client has timers of its own, and a test could not know when all had settled. Instead a hidden command drives the Rust kit.
It takes a game in either language, which is what lets one suite of scenarios, and one random test, play both.

## Speed

The first release missed the goal of 20,000 players. These ran on 32 cores at ced63fff, in turn with Rust.

| Run | Rust | TypeScript |
| --- | --- | --- |
| The writer alone on Emberfall's mix, thousand calls a second, with equal checksums | 600, 533, 524, 620, 595, 575 | 90, 93, 98, 97, 94, 97 |
| 20,000 players over TLS, with the primary killed: p99 in ms | 42, 41, 41 | 28%, 36% and 34% of calls refused |
| Commits resumed after, in ms | 127, 110, 95 | 123, 94, 125 |
| 20,000 players without a fault | not run | 32% refused, with the writer 91% busy |
| 40,000 players without a fault | not run | 25% refused, with the writer always busy |

Every audit was clean, the whole peak's too. The writer alone makes 0.16 of Rust's calls by the medians, which is just at the sixth that was asked for. On another machine it made 0.20 to 0.24.
Rust's writer has become faster since, and on a busy machine at 2c60ad95 the ratio was 0.10 to 0.18.

### Why a call cost four times as much in a node

A call of 10.5 µs alone cost 21 µs with 40,000 players, and 41 µs with 20,000. The guesses were cold caches, the restoring of memory, page faults with shootdowns, ticks, and the waking of
other threads. A node on a crowded machine could not show the gap: it took 16 µs. So the writer's thread was sampled for four seconds on 32 quiet cores, with 20,000 players.

| Run at 68a60bfa | In the kernel | Displaced, a second | Page faults | Result |
| --- | --- | --- | --- | --- |
| TypeScript | 28% | 1,590 | 0 | Writer 92% busy, 40% of calls refused |
| TypeScript, with the nodes on CPUs 0 to 15 | 3% | 25 | 0 | Writer 68% busy, p99 20 ms, none refused |
| Rust | 20% | 380 | 0 | Writer 16% busy, p99 20 ms |

The whole machine had under 150 shootdowns in that time. The writer's time in the kernel was in interrupt handlers. The disk of such a machine interrupts only its last CPU, and a writer that was
pinned there on another machine had the same profile. Linux wakes a thread near its waker, so the threads that follow a sync gather there, and a writer that then never sleeps is never moved.
The handlers and the threads that they wake also cost an interpreter its caches. The runner gives that CPU to the nodes. Why the run with 40,000 players escaped was not looked into.

| Option | Verdict |
| --- | --- |
| Tell operators to pin the nodes | It works, but a default must be right. |
| Read which CPU takes the disk's interrupts | Containers hide that, and a network card does the same harm. |
| A busy writer that is displaced over 250 times a second leaves its CPU, and keeps off it | Chosen. It needs no knowledge of the cause, and does nothing while the writer has time to spare. |

With marks, which are described below, but without this mend, three runs with the primary killed still refused 10 to 16% of calls, and the writer spent 22 to 32% in the kernel.
These ran with both, at 8047646a, on the same layout. The host withheld 43 to 235 CPU-seconds from each, against 1 to 33 before.

| Run | Writer in the kernel | p99 in ms | Refused |
| --- | --- | --- | --- |
| 20,000 players | 7%, and 58% busy | 24 | none |
| The same with the primary killed, three times | 5% | 120, 94, 51 | 1,567, none, none |
| 40,000 players | 2% | | 27%, at about 40,000 calls a second |

Every audit was clean. **Through a failover the goal of 50 ms is still missed.** The slowest run lost the most to the host, and none ran on a quiet one.

### The writer alone

A store of the engine used to test its card's mark, and to call the host to save the card. But the image is the saved copy already. So a store now only sets the mark, with no branch or call, and
an entry begins by copying back the cards that the last one marked. In turn on 32 cores, in thousands of calls a second:

| | TypeScript | Rust in the same runs |
| --- | --- | --- |
| Saving cards | 92, 92, 94, 89, 95, 92 | 645, 698, 653, 676, 712, 731 |
| Marking them | 115, 112, 120, 117, 114, 116 | 693, 717, 691, 648, 702, 723 |

That is 0.166 of Rust's calls by the medians, against 0.134. At 8047646a, on the noisier host, it was 0.163, so it is just short of the sixth that was asked for.

These showed no gain above the noise of a busy machine, and were not kept: cards of 256 bytes, optimising C and Rust together at link time, Binaryen's
`wasm-opt -O3`, and Wasmtime's inlining. Nor did leaving out the deadline's checks.

About 40% of the time is in the interpreter's loop, 8% in finding marked cards, 10% in converting values, and about 20% in making and freeing objects. Rows are made from a ready layout, which in the prototype raised 40,000 calls a second to about 50,000.

Branch hints that move the journal's saving out of the interpreter's way gained nothing that showed: 117,000 and 112,000 calls a second with them, and 107,000, 122,000 and 101,000 without, on a busy machine.
Wasmtime has not yet fuzzed that feature either, so they were not kept.

A save of a new game was live after 826, 773, 832 and 766 ms on four cores, its type check included. The first build took 2.0 s.
