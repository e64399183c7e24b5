# A schema's memory was not counted

Left open by the model that bounded a transaction's memory.

**How it showed.** An empty world of 28 tables with 32 columns each, some of them structs, held 7.9 MB and counted as nothing.

**Cause.** A schema was admitted at its publish, and the world could then grow into the room that it took.

**Fix.** Ten copies of it count as part of the world, and its growth must fit in the publish's room. Eight were the first guess, which the test refuted.

**Test.** `no_schema_with_two_sizes_doubled_holds_more_than_is_counted`.
