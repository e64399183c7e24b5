# Rewriting a large static killed the primary

Found by a model that tested [the bound on a transaction's memory](../transaction-memory.md).

**How it showed.** A call cleared 130 MiB of statics on a voter of 512 MiB.

**Cause.** The copy that would undo the call was counted only afterwards, and doubled as it grew.

**Fix.** It asks for room first, grows by an eighth, and is given back.

**Test.** `the_copy_that_would_undo_a_call_counts_as_it_is_made`.
