# The writer waits for memory

This is the first round of work on it. [The second](writer-speed.md) replaced the probing and the prefetching below.

**Problem.** The first store ran Emberfall's mix on 3 million rows at a quarter of the million calls a second that we
want. `perf` put about half of the samples in key lookups, spread over the index and the first read of the row. A move
touches a dozen cache lines one after another: the stream and its index, its outcomes, the budget, the player's row, the
avatar's row, and their indexes.

**Measured** with `emberfall-writer-bench --seconds 3 --runs 5`: medians, in the thread's CPU time, with thin LTO. The four
builds ran at the same time on a 32-core AMD EPYC VM at a load average of 40 to 60, so compare rows and do not quote them.
Differences under a fifth are noise here: in one row WebAssembly beats native code.

| Design | Commit | Native, calls/s | WebAssembly | Replay | Image load | Two copies |
| --- | --- | --- | --- | --- | --- | --- |
| `hashbrown` tables as the index's segments | 6b6bc1c | 250,000 | 222,000 | 503,000 | 1,136 ms | 429 MiB |
| linear probing in the segments | 29aa67d | 315,000 | 297,000 | 676,000 | 1,240 ms | 439 MiB |
| and prefetching for groups of 16 | 0b58022 | 419,000 | 475,000 | 1,345,000 | 651 ms | 441 MiB |
| and each index group holds its key | 68f8d64 | 447,000 | 375,000 | 1,361,000 | 637 ms | 451 MiB |

**Linear probing** replaced a library, which needs a reason. A SwissTable reads control bytes and then a bucket: two
misses, where eight-byte entries need one. More important, the address of that one line can be worked out beforehand,
which `hashbrown` does not offer and prefetching needs.

**Prefetching** is the real gain. Replay can read the keys of the next 16 records. The writer cannot know what logic will
read, so it remembers where each stream's last call found its first four rows and fetches those. Nothing in that is
particular to Emberfall, but it does nothing for rows that a call's arguments name, such as a victim or an item.

**Keys in index groups** remove two of the four dependent misses in finding a group, which `perf annotate` showed as a
third of the time of an index insertion. The end-to-end figures cannot tell it from noise. It was kept because views make
the same lookup for every cell that enters a view; it costs 10 MiB.

**What is left.** With 1,000 players, whose rows fit in the cache, the last build did 770,000 calls a second natively and
594,000 in WebAssembly on the same busy machine, and its profile was flat: no function above 6%. So memory is now under
half of the cost, and the rest is many small steps.

Without LTO, at a load average of 20 to 25, the same design did 373,000 calls a second in WebAssembly and 434,000
natively over the default 3 million calls, and 480,000 and 597,000 over 600,000 calls. With 15.2 million rows one run did
354,000 and 397,000. The goal of a million was not reached, and no figure here comes from a quiet machine.

**A wrong guess.** The slowest call of 1,000 inserts took 6 to 12 ms, and we suspected that many index segments split at
once. With mimalloc's huge pages turned off it took 2.0 ms and two copies took 384 MiB, so most of the pause is the kernel
supplying huge pages. They were left on: one noisy run without them was no faster (383,000 native).

**Only reasoned about.** One hash table for each index would rehash millions of rows at once, hence segments of 4,096
places. Slots of 24 bytes would save about 46 MiB of the two copies but send more rows to the heap.
