# After a rollback, a query missed a variant's rows

A model that tested [the mend for dropped variants](dropped-variant-suspends-a-query.md) found that it had caused this. It was never released.

**How it showed.** `#[was("Axe")] Hatchet` was rolled back. `kind = 'Hatchet'` found none of the rows that its client reads as hatchets.

**Cause.** The rollback counted as dropping `Hatchet`.

**Fix.** A variant whose former name is back is not marked as dropped, so the query is refused.

**Test.** `a_variant_whose_rename_is_rolled_back_is_not_dropped`.
