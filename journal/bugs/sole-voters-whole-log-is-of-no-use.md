# A sole voter's whole log was of no use

A model that tried what the documents admit flipped one bit in a young world's only checkpoint, which holds the empty world. Its only voter stayed down with every call in its log, and `accept-loss` was refused.

**Cause.** The log needs the checkpoint before it, and nothing else said whether that had been empty or restored from a backup.

**Fix.** A sole voter keeps an empty world's image in its log's metadata too. It writes the checkpoint again if its log is cut off only for lack of that.

**Cost.** Some tens of bytes with each vote. Earlier releases cannot open a world of one voter that was founded since.

**Left.** A world that was founded earlier has no such copy until its second checkpoint. A restored one needs its backup.

**Test.** `a_whole_log_is_of_use_without_the_checkpoint_of_an_empty_world`.
