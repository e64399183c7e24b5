# A sole voter's whole log was of no use

A model that tried what the documents admit flipped one bit in a young world's only checkpoint, which holds the empty world. Its only voter stayed down with every call in its log, and `accept-loss` was refused.

**Cause.** The log needs the checkpoint before it, and nothing else said whether that had been empty or restored from a backup.

**Fix.** A sole voter keeps an empty world's image in its log's metadata too. It writes the checkpoint again if its log is cut off only for lack of that.

**Cost.** Some tens of bytes with each vote. Earlier releases cannot open a world of one voter that was founded since.

**Test.** `a_whole_log_is_of_use_without_the_checkpoint_of_an_empty_world`.

## Worlds without that copy

That left worlds which were founded earlier, or restored. Seed 4020000125 of the simulator found a third kind: a start that could not read the metadata wrote it anew, without the image.

**Fix.** A sole voter stores a small first image whenever it loads one. After a larger one it takes a second checkpoint at once, and keeps both.

**Cost.** A restored world of one voter is written twice.

**Tests.** `a_restored_world_soon_does_without_its_first_checkpoint` and the test after it.
