# A pardon just after a change of indexes lost rows

**Found by** a model that tested the core's reads at a7d56ffb.

**How it showed.** Lots had the rule `seller NOT IN (SELECT who FROM banned)`. A publish made the hash index on `seller` an ordered one. A seller
who was pardoned just afterwards had lots missing from answers, and from caches filled then.

**Cause.** The indexes of the rows that the rule shows were kept, since they were defined as before. But a seller's rows are refiled, and meanwhile
found, through the hash index on `seller`. The node had only begun to build its own in place of the declared one.

**Fix.** `AddedIndexes::arrange` keeps an index that a hint decides only if that hint's hash index is declared or kept too. Otherwise both are built
together, and searches do without them until then. A publish also begins the value that is being refiled again, since its place was one in the
old index. The report had named that as a suspicion.

**Not chosen.** Building all of a table's added indexes again if any differs is simpler. But it takes away, for a while, indexes such as the one for
`owner = :viewer`, which depend on nothing else.

**Cost.** Searches of that table are slower while its indexes are built, as they are under a new rule.

**Test.** `oracle::index_changes` in `engine/views`. Without this fix seed 2 gives a wrong answer. The older oracle filed all rows at once.
