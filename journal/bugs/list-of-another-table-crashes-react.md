# Changing a list's table crashed React

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** `useList` went from scores to lots, and the render threw.

**Cause.** The hook read the last query's rows as the new table while the change was on its way. With columns of the same names, it showed them as that table's.

**Fix.** Until the query is ready, rows show only if they come from the hook's table and fit it. Remembering the table of the last answer would not do, since the cache changes before the answer's promise settles.
A ready list that does not fit has an `error`.

**Test.** The tests of lists in `react.test.ts`.
