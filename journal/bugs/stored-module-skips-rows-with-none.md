# A stored module skipped the rows with `None` in a unique index

Found by a model that tested [the new rule for `None`](unique-none-clashes.md) with a module that afed090d had built and stored.

**How it showed.** Right after the upgrade, `cx.filter` and `cx.find` no longer gave the one row that had `None`. With 16 such rows among 20, a job visited 6 rows and ended without an error.

**Causes.** In a stored module, `find` and `filter` are one request, which had been given the meaning of the new `find`. And its job loop scans for the first row past the last one's indexed values, which all rows with `None` share.

**Fix.** The old request lists every row again, and `find` has the new number. For jobs, `Walk` remembers the row that the host last gave a step, and adds its key when the module hands its values back: in a scan, at the step's end, or in the next timer of a chained job.

| Option | Trouble |
| --- | --- |
| Ask users to rebuild | Until they do, the answers are wrong in silence |
| Keep one `None` at most while the old module runs | The store, edits and imports would need both rules. Only reasoned about |
| Give the old request one row | `filter` would skip rows in silence |
| Give it all rows | Chosen |

Two pairs of requests have the same bytes, and were [told apart only later](stored-job-reads-the-wrong-row.md).

**Tests.** `engine/logic/src/job_walk/tests.rs`.
