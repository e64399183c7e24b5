# An edit that divided by zero erased the value

Script: `edit-divides-by-zero`, from a model that tested the tools for data. The developers had noted it too.

**How it showed.** `SET bonus = bonus / shares` turned an optional bonus of 100 into NULL where `shares` was 0, with status 0.

**Cause.** An edit's values used a query's arithmetic, where dividing by zero gives NULL. There that only leaves a row out.

**Fix.** The values have arithmetic of their own, in `query/src/edit/number.rs`, which refuses the whole edit at a `/` or `%` by zero. A NULL that is divided stays NULL.
Refusing in queries too was not chosen: a rule must not fail on a hidden row, and the `WHERE` of an edit should find what the same query finds.

**Cost.** None. **Test.** `dividing_by_zero_erases_nothing` in `crates/views/tests/all/edits.rs`, which fails without the fix.
