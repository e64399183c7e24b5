# Checksums could not tell which added column held a value

Left open by the model that mended [stale derived data](derived-is-stale-after-added-columns.md).

**How it showed.** Rows with (50000, 0) and (0, 33616) in two added columns had one checksum, so nodes that differed so would have agreed.

**Cause.** A column's rank seeded XXH3, which for short values only XORs the seed into the input.

**Fix.** The rank is spread over all 64 bits. An image of format 3 or earlier is compared with the former checksum, which is worked out while it loads.
Derived data follows the checksum again, so the second hash of each write is gone.

**Cost.** A world with added columns shows another checksum after the upgrade, and its first load hashes those tables three times.

**Test.** `the_checksum_tells_which_added_column_holds_a_value`.
