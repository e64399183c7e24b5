# Undoing statics, and derived data

**Problem.** A failed call must leave no trace, but a rejected one left its writes in the module's statics. The manual said so, and a model that built a game from it
wanted statics for a navigation mesh all the same, since there was no other place. Rejections are 3 to 17% of Emberfall's calls, and any player can cause one.

| Option | Result |
| --- | --- |
| A new instance after each rejection | 84 µs, as a panic then took, against 0.7 for a rejection. Each lazy static would be built again too, at any player's wish. |
| Compare or restore the data segment | Only reasoned about. It misses all that a static keeps on the heap, and the allocator's own state is in it. |
| Reset statics after every call | Only reasoned about. A game with a large `LazyLock` would build it for each call. |
| Protect pages, or read their dirty bits | Only reasoned about. The next call needs a clean start, which is a system call for each. |
| Rewrite every module, so that it saves what it overwrites | Exact, but 22% on a small call and 64% on compiling. |
| The same, but not a module that the build has found to have no statics | Chosen. |

**The rewriting.** Memory has cards of 512 bytes, with a mark for each in a second memory that the module cannot name. Before a store, the code looks at the mark, and has the
host save the card if there is none. Stores to a function's own frame are left alone, and the stack's cards are always marked. `memory.grow` goes to the host, which gives out again what an undone
call took. Without that, a few rejected calls with large buffers would use up the instance. The host does all this when it compiles, so stored modules of earlier releases get it too.
No other size of card was tried.

**Which games pay.** Only the linker knows whose each piece of writable data is. So the build reads its map, and marks a module in which all of it belongs to the standard library or
the SDK. A map that it does not understand gives no mark, which costs only speed.

One run of `./bench logic` on three cores of a busy machine, with the three taking turns:

| A call with its transaction, ns | Native | No statics | With statics |
| --- | --- | --- | --- |
| Empty | 154 | 256 | 432 |
| Two reads, two updates and an event | 1,952 | 2,419 | 2,957 |
| Rejected after one read | 587 | 735 | 1,117 |
| A panic | 6,431 | 83,638 | 3,520 |

So a panic became cheaper with statics than without, since no instance is thrown away. The journal also replaced the retired instance and its trials, which
[refusals for memory](bugs/refused-timers-slow-every-call.md) had needed, and the new instance for each check of a login.

**Publishing.** The rewriting made a game of 350 tables with one static take 12.1 and 11.6 s to publish, to three voters that shared 12 cores. Compiling its functions on up to eight threads made that 4.3 and 4.5 s,
in turn with those. A voter with one core gains nothing. One check for a run of stores to the same struct would help there too, and was not tried.

## Derived data

A `LazyLock` is now undone with the call that first used it, counts against that call's deadline, and knows nothing of tables. Hence `Derived`.

| When to build | Trouble |
| --- | --- |
| Inside the call, with its clock stopped | A rejection undoes the work, so a player could have it done again and again. |
| Before any call, whenever a source has changed | Data that is seldom read would be built after every write. |
| Stop the call, build in an entry of its own, and start the call again | Chosen, and the only one built. Each caller of the logic needs one more arm. |

The module keeps each source's checksum beside the data, and compares them at each use. A table has that sum anyway, so writes pay nothing, and it is the same again after a rollback.
A failed build is remembered with its sources, or each call would take 5 s to fail. A call that changes a source itself builds on its own time, for the first reason above.
Reading such data and writing a log line took 0.84 µs.

**Left.** The native test kit shares its process's statics, and cannot undo them; it can now run the game in WebAssembly instead. A new primary builds derived data
at its first use, which adds to the failover.
