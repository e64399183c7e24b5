# A search of large ticks took gigabytes

**Found by** a model that tested the archive.

**How it showed.** A search by the index through 130 ticks of 100,000 rows took 2,821 MiB.

**Cause.** It read 128 blocks at a time and kept their lines, on the assumption that a block has 64 KiB. A block holds whole commits.

**Fix.** It begins no further block once it has read 16 MiB. The directory has only a block's compressed size, so a block counts as four times that until it has been read. The same search now takes 486 MiB, most of which is the JSON of the ticks that are read at once.

**Test.** `a_search_holds_only_a_few_large_commits_at_once`.
