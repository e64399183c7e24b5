# Loading a world on many cores

A model that tried the product as an operator found that a voter with 20 million small rows took 5 to 6 s to restart, and one with 80 million over
a minute, while 20 cores were idle. Each of a voter's two copies was loaded on its own thread, a row at a time, with a cache miss for each index.

## The floor

A small row is 10 bytes in the checkpoint, 32 in its slot and 13 to 21 in the primary index. For 100 million that is 1 GB to read, and 10 GB of fresh pages
for two copies. The disk gave 1.2 GB/s, and the kernel zeroes about 1 GB/s on each core of these virtual machines. So the floor is about 2 s.

## What was built

- **Rows go straight into their slots.** Chunks are gathered until each thread has 1 MiB. One pass checks and counts each, and a second copies it to its
  place. Slots are in the image's order, as before, so the format stays and no result depends on the number of threads. Gathering the whole image first
  would double an edge's memory for large rows.
- **Each index is built afterwards, from parts that fit a core's cache.** Hash indexes deal their entries out by the hash's leading bits, which the segments
  of the extendible hash already go by. Ordered ones deal by bounds from a sample, and sort each part. Duplicates are still found.
- **The writer gets a copy** of what committed state has loaded, made page by page on all threads. It first gets the schema and the module, so that it compiles meanwhile.
- **A checkpoint that is received is synced every 4 MiB**, and read back 1 MiB at a time. With `dd`, the disk wrote 155 MB/s at a sync every 256 KiB, 557 at 1 MiB,
  779 at 4 MiB and 753 at 16. A voter's own checkpoints keep [the small pieces](log-segments.md), since commits wait behind those.
- **`/ready` kept a refusal for 500 ms**, which was now up to a third of a restart. A node that is starting keeps it for 40.
- **A large new index calls for a checkpoint**, since a replay builds it a row at a time.

The loader alone, in ms, on 12 cores of a busy machine. The first two columns are single runs, and the others the range of three.

| 4 million rows | Before | Now, on one thread | On 12 | The second copy |
| --- | ---: | ---: | ---: | ---: |
| Only a primary key | 774 | 263 | 86 to 100 | 12 to 24 |
| The same in 200 tables | 520 | 360 | 62 to 82 | 14 to 23 |
| A hash index of 100,000 scattered groups | 2,569 | 1,111 | 167 to 182 | 29 to 44 |
| A unique index | 1,861 | 810 | 159 to 170 | 26 to 56 |
| An ordered index, in random order | 4,387 | 1,951 | 472 to 1,242 | 81 to 138 |
| 1 million rows of 200 bytes | 400 | 285 | 171 to 216 | 10 to 133 |

So large rows gain least: their time was already that of copying and of page faults. In a profile of whole restarts, zeroing pages was 40% of the loader's time.

## Only reasoned about

- **Rayon.** Outside a pool of one's own it starts a global one, which the simulator and voters under `ulimit` must not have. Scoped threads that exist only
  during a pass took 90 lines. They have [an ordinary priority](bugs/a-start-waits-for-low-priority-work.md), and inherit their thread's name, by which `/health` sees that it works.
- **Indexes in the checkpoint** would triple its size, and need the hashes' secret seeds on disk and in backups.
- **More frequent checkpoints.** The log after a checkpoint may be as long as the checkpoint, and is replayed on one thread. That is now the larger
  part of an unlucky restart. A quarter of the interval would write four times as much.

The last step of an ordered index, filling the standard library's tree, is still on one thread for each index.

## Backups

A backup loads the world in the same way, but leaves out the indexes that check nothing. It once wrote its image and synced at the end. At 100 million rows
that one sync held the calls of voters on the same disk for 207 ms. It now syncs every 4 MiB, while another thread makes the next chunks.

## Whole nodes

`./bench size` on 32 idle cores, one run, before the changes to backups. Its table has a hash index.

| Seconds | A voter restarts | An empty voter | A new edge | A cold start | A backup | A restore |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 20 million rows | 1.1 | 1.9 | 0.9 | 2.3 | 1.7 | 7.7 |
| 100 million | 4.5 | 7.4 | | | 8.8 | 33 |

A restore loads the world three times in a row: in the command, in the voter that checks it, and in all three voters. The second now leaves out the indexes that check nothing.

Against the last release in turn, on 32 idle cores, with 20 million rows, no secondary index, 300 players, and a fresh checkpoint:

| Seconds | afed090d | Now | Ratio of the medians |
| --- | --- | --- | ---: |
| A voter restarts | 3.27, 3.28, 3.26 | 0.86, 0.80, 0.80 | 4.1 |
| A new edge | 3.12, 3.13, 3.12 | 0.59, 0.68, 0.65 | 4.8 |
| An empty voter | 4.14, 4.16, 4.65 | 1.40, 1.41, 1.34 | 2.97 |
| A cold start | 5.90, 6.47, 5.87 | 1.53, 1.73, 1.66 | 3.6 |
| A restore | 10.69, 11.09, 10.73 | 3.79, 3.82, 3.88 | 2.8 |
| A backup | 5.76, 3.65, 3.50 | 0.83, 0.88, 0.90 | 4.1 |

The aim was 3 times, and 4 for a backup. A restore and an empty voter fell short. Both saved a checkpoint before they loaded it.

## Loading a checkpoint as it arrives

A voter with no checkpoint now loads a peer's while it writes it, and builds its indexes while the file is read back. A founder also keeps the image that it was
sent, and no longer makes it again. The two were timed together, against the last release in turn, on 32 cores and at 20 million rows:

| Seconds | afed090d | Now | Ratio of the medians |
| --- | --- | --- | ---: |
| An empty voter | 5.69, 4.15, 4.15 | 1.21, 0.99, 1.36 | 3.4 |
| A restore | cut short, 10.43, 12.29 | 3.46, 3.56, 3.64 | 3.2, but 2.9 against the quicker run |
| A voter restarts | 3.30, 3.84, 3.28 | 1.01, 0.81, 1.10 | 3.3 |
| A cold start | 6.42, 5.87, 5.87 | 1.79, 1.68, 2.04 | 3.3 |

At first small checkpoints were loaded so too, which gains nothing. That shifted the random draws of every simulated founding, and two tests of `cluster` failed at 457d8f57.
In `a_standby_that_pauses_is_not_felt…` a call took 12.3 ms, against a limit of 12. In `a_disk_of_the_erased_history_is_kept_out_while_there_is_no_primary` a voter still served.
Both pass now that small checkpoints go the old way. A model that tested the change ran both cases on more seeds, and found that they fail as often without it:

| Seeds that fail | Every checkpoint loads on arrival | None of these does |
| --- | --- | --- |
| The paused standby, of 30 | 7 | 12 |
| The erased disk, of 60 with a running voter | 4 | 3 |

- No checkpoint is loaded during the pauses. The longest call takes about 8.3 or 12.3 ms. The step is one `report_interval`, and an edge's report starts its second feed,
  so that is the likely cause. The test's limit of 12 ms therefore holds only for some seeds.
- The erased disk usually names a later run of the running voter, which then stops serving at once. In the failing seeds that voter keeps its seat and the erased disk's process ends.
  It serves its own, current state for 3 s, as it does when that disk stays away. No primary is elected, and nothing is lost. The test asks for more than is promised.

Neither test was changed, so another shift of the draws may fail them again. The other 344 tests of `cluster` that were run passed with every checkpoint loaded on arrival.

I had guessed that making the image again cost half a second, but the whole restore gained only a quarter. A timeline then showed that the command's imaging, its upload and the
founder's loading took turns. They now overlap. At 10 million rows on 12 busy cores, that step took 3.24, 1.23, 0.92 and 0.47 s before, and 0.85, 0.89, 0.42 and 0.41 after.
The quietest pair's totals did not differ. About half of what is left is the other two voters' fetching and reading back. The command's pass to measure the image could go only with
a chunked upload, which not every proxy passes.

One whole run at 100 million rows, with 300 players, before that last change:

| Step | Seconds | The longest wait of a call, ms |
| --- | ---: | ---: |
| Growth | 289 | 64 |
| A checkpoint on each voter in turn | 27.4 | 88 |
| A backup | 6.3 | 29 |
| A voter restarts; with an added index | 4.2; 10.2 | 19; 40 |
| An empty voter | 4.7 | 42 |
| A new edge; with the index | 2.9; 10.5 | 8; 9 |
| A failover; a rollout | | 59; 15 |
| An index is added | 40.4 | 37 |
| A cold start | 7.8 | |
| A restore | 14.5 | |
