# The archive

## The problem

Two models tried 39af10a5, one as a studio and one as an operator, and both first missed the world's past. A followed backup was one growing file. It could not resume
after a kill, go to S3, or drop old history. Finding where one sword went took 34 s for 13 minutes of history, and needed the item's ID and a copy of the whole world,
because the log holds only the columns that changed.

## What was built

One command follows the voters with a copy of the world, and stores log, images and an index under one manifest. [The format](../docs/internals/archive-format.md) has its own page.
The options below were only reasoned about, unless they have numbers.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who writes it? | The voters ship their segments, or a follower does | A follower. It takes no time from a voter, and its copy of the world gives rows' old values and proves that the log replays. It costs that copy's memory. |
| How does it resume without a gap? | Voters always keep 15 minutes of log; a durable slot as in PostgreSQL; a hold in memory | The hold. The first costs every world gigabytes, and a forgotten slot fills the disk. A hold lapses, gives way to a short disk, and is on all voters, so one restart does not lose it. |
| What says that it is whole? | Listing the files, or a manifest | A manifest with every checksum. With a listing, an archive that has lost its last files looks like an older one. |
| How is a second writer kept out of S3? | Numbered manifests that are created only if absent, or one that is replaced by its entity tag | The tag. With numbers, a paused writer could create one that its successor had already deleted, think itself the owner, and delete files in use. |
| Large images in S3? | Multi-part uploads, or many objects | Objects of 32 MiB before compression. A killed upload would keep erased rows where no listing shows them. |
| Lag of seconds, but few files? | Large files only, or small ones that are merged | Merging. It writes the log twice, but a day is hundreds of files and not 43,200. |
| How do `restore`, `export` and feeds read it? | A second reader, or as a backup's bytes | As a backup's bytes, so the rules for points, gaps and damage are written once. |
| Compression? | zstd, or the DEFLATE library that was there | DEFLATE. zstd's build script turns on a feature of `cc` that rebuilds every C dependency. It was not measured, and would probably be smaller and quicker. |

**`backup --follow` stays**, though the manual no longer recommends it. It is the only way to pipe a world's past through an encrypter. Emberfall's audit also records with it, and must
do so in the same way for this release and the last when the two are compared. The outside check of the promises and the stored worlds' tests use it too, and a released manual teaches it.
It is about 20 lines on top of `backup`, so deleting it was weighed a second time and declined.

## The index

The history is stored a second time, with whole rows, in blocks of 64 KiB. One player's commits are spread over the whole day, so the question is how to skip most blocks.

| Option | Verdict |
| --- | --- |
| Scan all blocks | Measured as a condition on an unindexed column, which reads every block with an item: 6.3 s on four cores, and 22 s of CPU. It grows with the archive. |
| Sort each file by caller | It helps callers only. |
| Sorted lists of blocks for each term | Exact, but they must be sorted, and merged again with the files. |
| A Bloom filter for each block, stored line by line across a file | Chosen. It needs no sorting, files merge by joining, and a term costs one read for each file. |

All figures are single runs of the **debug** build (`opt-level = 1`), on four cores with the files in memory, in an archive of 40 million rows and 50 million commits by 40,000 players.
It is 2.8 GiB in 63 data files, with two images of 342 MiB and a manifest of 2 KB. The target was one player's day in 5 s and 500 MB. A cold disk and S3 were not timed.

| Search | Commits found | Time | Memory |
| --- | --- | --- | --- |
| A busy player's day | 2,582 | 0.66 s | 84 MB |
| An average player's day | 1,234 | 0.15 s | 88 MB |
| A rare player's day | 53 | 0.26 s | 59 MB |
| One hour of one player | 50 | 0.15 s | 55 MB |
| One item that never changed | 0 | 0.73 s | 89 MB |
| All items that one player had | 509 | 0.43 s | 84 MB |
| One player, in an archive of 5,000 commits | 188 | 0.04 s | 29 MB |

Writing that archive ran at 80,000 commits a second, while the machine's load was 130 on 28 cores and the process got half a core. Making up the world and archiving it took
8.2 µs of CPU for each commit together. Checking a restore at offset 30 million took 18 s and 3 GB.

Beside Emberfall with 8,000 players and 12,500 commits a second, the debug build lagged 2.1 s at most. A commit took 6.7 µs of CPU and 55 bytes, with every table indexed.
At the peak of 40,000 players and 61,590 commits a second, a release build lagged 2.2 s at most in one run of 30 s, and took 13 s of CPU and 533 MiB.
In the large archive above, with its files dropped from the cache, that build found an average player's day in 0.25 s and 106 MB, and a busy one's in 0.4 s.

`--unindexed position` halved an archive in which four of five commits are moves, from 88 MB to 42 MB for two million commits, and took 18% less CPU. It is not a default, since only the game knows its tables.

With real nodes, the command was killed and the world wrote 576 MB of log, past three more checkpoints. It then caught up with no gap, in 50 s on that loaded machine.

## Damaged files

At first a damaged file of log ended an archive, since the command rebuilds its copy of the world from its own files, and could not merge that one either.

| Option | Verdict |
| --- | --- |
| Go on from the voters' newest image | It always leaves a gap, although the voters have held the log for the archive. |
| Cut the archive back to before the file, and fetch that log again | It would heal recent damage. But it deletes sound files on the hope that the voters still have their log. |
| Replay from the voters' oldest image to the archive's end, and store an image there | Chosen, in efcd0819. No commit is missed, no file is deleted, and a file that is put back makes the archive whole. |

The voters usually check that a follower's history is theirs. Here they cannot, so the command checks the world's ID and its terms itself. A running command that cannot merge a file leaves those files unmerged, and takes an image from its own copy.

## What the tests taught

- The random test first expected a restore at the *time* of the last commit before a gap to succeed. It is rightly refused, since the gap may hold commits of the same microsecond.
- The test of readers beside a writer hung, because its readers waited for the writer inside the thread pool that the writer compresses on. That was the test's own doing.
- A hold keeps old checkpoints as well as log, which doubled the expected disk use: 1.1 GB for those 576 MB. The manual says so.

A model that had not written it then ran the real programs through kills, pauses, failovers, migrations, purges, a full disk and interrupted erasures. It compared searches and restores with
its callers' own record, and found nothing wrong.

## What is left

A search does not list the rows that a publish converted, since that could be the whole table. The feed does. Arguments and random seeds are not in the log, so a call cannot be replayed by itself.
A damaged manifest ended an archive, until it got [a copy](bugs/a-damaged-manifest-ends-an-archive.md). Each start replays up to twice an image's size of log before it goes on.
