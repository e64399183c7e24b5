# One refused call stopped the game's tick

Found by a model that tested [the bound on a transaction's memory](../transaction-memory.md).

**How it showed.** After a report was refused as `MemoryFull`, a tick of 40,000 rows never ran again in a world of 4 MiB.

**Cause.** A module with statics keeps the memory that an undone call took, and that filled the new share.

**Fix.** An instance that is mostly such memory is started anew when memory lacks.

**Test.** `a_refused_call_leaves_none_of_its_memory_behind`.
