# Short paths on the writer

**Problem.** An action game needs more than one core of the writer at 40,000 players. Its thread was to take at most 0.65 of 39af10a5's time for each call of
`action.toml`, ticks included, and `./bench width` was to make 1.5 times the commits. **Neither was reached:** in a node it takes 0.76, and makes 1.22 times the commits.

5655e407, which has the speed of 39af10a5, and 722ee9ae ran in turn on an otherwise idle VM of 32 cores. The action mix had 900,000 calls and the usual one 1,800,000.
Other work lies between the two commits, such as the views' router.

| Three runs | 5655e407 | 722ee9ae | Medians | Aim |
| --- | --- | --- | --- | --- |
| `width/action`: the writer, ns a call | 3,233, 3,022, 3,044 | 2,311, 2,333, 2,133 | 0.76 | 0.65 |
| `width`: thousand commits a second | 393, 372, 370 | 455, 497, 409 | 1.22 | 1.5 |
| The writer there, µs a commit | 2.54, 2.66, 2.70 | 2.20, 2.00, 2.44 | 0.83 | |

The writer is still what limits `width`. Alone it takes about 0.70 for the action mix. The kernel's share and cold caches probably explain the smaller gain in a node, but that was not traced.

## How it was measured

`emberfall-writer-bench action` plays that mix on the writer alone. The machine was shared, and one build's time ranged from 1,000 to 1,900 ns a call within ten minutes.
So the builds of one table ran together on one core, taking turns by the scheduler's slices, and instructions were counted with callgrind. Compare within a table only.

Valgrind makes the clock slow, so the writer thinks that it is crowded, and counts some hundred instructions too many. The later counts use a stopwatch that adds a microsecond
at each reading. The first benchmark also began its world in 1970, where a time takes four bytes and not eight. That hid the whole gain of one step until it was mended.

## Where the time went

A call has 2.85 reads and 1.83 updates, with its share of the ticks. The profile in a node had the same shape as the writer's alone, with a twelfth more in the kernel. Waits for memory
were about a tenth, so this time the count of instructions was what mattered.

| Instructions for a call | 39af10a5 | Now | Floor |
| --- | --- | --- | --- |
| The module, with its side of each request | 2,350 | 2,050 | 500: the game's own code |
| Serving reads and updates | 2,870 | 1,770 | 600: a crossing and a row each |
| Hash indexes | 520 | 60 | 0 |
| Entering the module | 840 | 660 | 350: wasmtime's share |
| Outcome, stream and record | 1,160 | 1,030 | 300 |
| Reading and admitting | 1,020 | 560 | 200 |
| Reading ahead | 470 | 480 | 200 |
| Accounts, without the clock | 360 | 70 | 30 |
| **All, with the rest** | **about 9,900** | **7,090** | **about 2,200** |

The floors are estimates.

## Each step

Each row includes those above it. The times are ns a call in three runs.

| Step | Runs | Against the first row | Its own gain |
| --- | --- | --- | --- |
| 39af10a5 | 1,602, 1,592, 1,437 | 1 | |
| A short path for the commonest update and read | 1,429, 1,412, 1,379 | 0.89 | 11% |
| Brief calls are counted together, each call is read once, and entering a module sets up less | 1,282, 1,251, 1,295 | 0.81 | 9% |
| The module reads its header in one piece, and writes an empty reply in line | 1,221, 1,169, 1,230 | 0.77 | 5% |

| Step, in a later round | Runs | Against the first row | Its own gain |
| --- | --- | --- | --- |
| 39af10a5 | 1,781, 1,795, 1,693 | 1 | |
| All of the above | 1,343, 1,357, 1,400 | 0.76 | |
| Moving rows are left unfiled, and a commit builds no `Outcome` and no `Cause` | 1,206, 1,279, 1,239 | 0.70 | 9% |

Steps that share a row were not timed apart. By instructions, counting together saved about 290, reading once 460, entering 180, unfiled rows 460 and the commit 130.
On `steady.toml`'s mix, which has more inserts and more misses, all steps together took 1,262, 1,208 and 1,174 ns against 1,590, 1,485 and 1,352.

**The short update.** Most updates replace the row that was just read, and keep every value's length. Such a row needs no search and no parsing of its key: if no byte of the key differs, it is the same row.
Where its columns lie follows from a few of its bits, so a table remembers one such *shape* for each length of row. Anything else takes the old path, at the cost of the failed attempt.

**Unfiled rows.** Emberfall's logic never looks up by cell. Only queries do, and they read the other copy of the world. So a row that moves stays in its old group on the primary's writer, with a mark,
until somebody reads that index. From the first read by logic on, the table is kept up to date as before, so **a game that filters by cell gains nothing here.** Three bounds keep it harmless:

- A table leaves at most 65,536 rows unfiled, so the first reader waits for some milliseconds at most.
- Filing them can add groups, so the world's size is too low meanwhile. That may be a 32nd of the limit at most, and nothing near the limit.
- A publish, an administrator's edit and the end of a term file all rows first. A lookup that came too early would panic, and never give a wrong answer.

## What failed, and what was not built

| Idea | Result |
| --- | --- |
| A short patch by a loop over the columns, with bit masks for their ends | 375 instructions, against the old function's 280. The whole step then gained 3%. We had guessed 100, and most of our guesses at instructions were too low by half. |
| Comparing keys by the row's first word | No fewer instructions. The cost was the compiler's preparing a loop of four comparisons, and went when one slot was tried in line. |
| Telling long numbers from errors where they are read | It made the module's readers of rows a third longer, so it is in one function again. |
| No clock reading for each call | 3%: 1,159, 1,238 and 1,204 ns against 1,206, 1,279 and 1,239. A long call among several could not be charged to its sender, so it was not built. |
| A module that says which indexes it reads | Only reasoned about. Stored modules could not, and an administrator's statement reads indexes too. |

**Threads before and after the writer were not built.** The plan was that one decodes and admits, and another keeps outcomes and encodes. After the steps above, all that the first could take
is about 500 instructions, and the second about 800 and two cache misses. Without any cost for handing over, the two would by estimate leave about 0.83 of what it takes now. Against that stand two more
wake-ups for each call, and streams that would no longer roll back with the world. The local steps gained more, and they save the work where threads would only move it. [An intake came later](writer-stages.md). Even both would not reach 0.39:
the module, its requests and entering it are by themselves 0.45 of 39af10a5's instructions.

## The types

`Memory`, `EdgeLimits`, `ErrorCounts`, `StoppedPasses` and the sessions' claims were methods of the whole `Writer`. They now own their state, and take the ledger or the world as an argument.
Timers, sessions and publishing [followed later](writer-stages.md#the-types).

An earlier `./bench width`, which checked no rows, gave f6765733 402,000 to 420,000 commits a second and afed090d 328,000 to 345,000.
