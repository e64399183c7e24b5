# A failover left no room for derived data

Found by a model that tested [the bound on a transaction's memory](../transaction-memory.md).

**How it showed.** A game had 110 MiB of derived data. After a failover its rebuild was denied, and every move refused.

**Cause.** The world's growth and the module's were bounded by different sums, so the world could take what the rebuild needed.

**Fix.** Both go by one sum: the world, and what the module holds beyond its share.

**Test.** The second half of `a_hook_builds_derived_data_only_within_what_the_world_leaves` pins that sum. Only the finder's script fails over.
