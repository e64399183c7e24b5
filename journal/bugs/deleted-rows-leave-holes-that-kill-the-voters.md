# Deleted rows left holes, and all voters ran out of memory

**Found by** a model that tested the limits of memory.

**How it showed.** Rows of 100 bytes filled a world on voters of 2 GiB. Three of each four were deleted, and longer ones took their place. In the third round all three
voters died within seconds, while the world counted 1,270 of 1,536 MiB. A voter of 4 GiB held 2,489 MiB for a world of 98.

**Cause.** Each long row, long key and node of an ordered index was a block of the allocator, and counted by its length. One survivor keeps a page in use, and that page
serves only blocks of its own size.

**Fix.** Each table and each index [has a heap whose blocks it can move](../packed-heaps.md), and closes its holes in the course of its own writes. Timers are rows, so their arguments are covered.
Nothing is counted differently, so replay refuses nothing new. In the same four rounds the voters now peak at 1,322 MiB for a count of 1,348, and each round ends at `MemoryFull`.

**Cost.** See that page. Short rows take the same path as before.

**Test.** `engine/store/tests/resident.rs` compares resident memory with the count, under random deletes, sizes and indexes. Before, it held 66 MiB for 11 after its first deletes.
