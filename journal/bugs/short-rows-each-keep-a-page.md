# Short rows among passing long ones each kept a page

**Found by** a model that tested [the packed heaps](../packed-heaps.md), before they were released.

**How it showed.** Letters of 64,000 bytes came and were deleted, and each left a row of 40 bytes in the same table. Voters of 512 MiB held 411 for a world of 2, and then died.

**Cause.** A block that did not fit the newest page began another, and the rest of the earlier one was not counted as a hole. I had reasoned that such a rest is shorter than the block that follows it. But that block may go, and the rest stays.

**Fix.** The rest of a page counts as a hole once the page is closed. A page with much left stays open, and the block that does not fit gets a page of its own.

**Cost.** In a table of a few MiB, such a block costs one call to the allocator, as every long row did before.

**Test.** `short_strings_that_stay_among_long_ones_that_go_keep_no_pages_to_themselves` counts whole pages. The earlier test trusted the heap's own count of holes.
