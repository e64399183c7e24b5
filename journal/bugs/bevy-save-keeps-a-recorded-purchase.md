# A Bevy save keeps a purchase that was recorded

**Found by** a model that tested the mends of the SDKs.

**How it showed.** One system read outcomes with `any`, the next recorded all, and a third saved. After a restart, 12 of 30 players were told of recorded
purchases again.

**Cause,** by reading. The mend of bevy-parallel-reader-loses-a-purchase keeps a reader's place for each thread. The saving system inherits that of
the reader which stopped early.

**Not mended,** for want of time. Its script in `tests/known-issues/sdks` is expected to fail. The mend stays, since a repeat under the same ID is
better than a loss.
