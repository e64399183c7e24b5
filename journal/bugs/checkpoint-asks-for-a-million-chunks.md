# A checkpoint asked for half a million chunks at once

The test of load that expects memory and disk to level off found this in CI. Now and then a node with a world of 2 MB grew to 550 to 930 MB. A model traced it with a counting allocator.

**Cause.** [An earlier mend](slow-standby-fills-its-disk-for-good.md) made a checkpoint ask for as many bytes as had been logged. It divided those by the size of the last chunk, and some chunks have only a few bytes.
Five queues then kept their room for those requests for good. In a large world, the whole image would have been made at once.

**Fix.** A chunk that is asked for counts as at least a 64th of the window, which is the usual size. So no more than 64 are on their way.

**Test.** `a_tiny_chunk_does_not_make_a_checkpoint_ask_for_thousands`.
