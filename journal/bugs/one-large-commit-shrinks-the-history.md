# One large commit shrank the history for good

**Found by** a model that reviewed the design.

**How it showed.** After one call had rewritten 10 MB of rows, players who were away for 2 MiB of commits got snapshots and missed their events, though a node promises to keep 32 MiB.

**Cause.** The history used the buffers of the last block that it dropped again, and counts a block by its capacity. The large block was always the last to go, so it stayed, and filled the history alone. The history also expected each block to be as large as the last, and made room for that.

**Fix.** Only buffers of the usual size are used again, and the next block is expected to be like the last usual one.

**Test.** `one_large_commit_does_not_shrink_the_history` in `engine/views`.
