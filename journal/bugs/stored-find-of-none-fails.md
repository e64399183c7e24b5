# A stored module's `find` of `None` failed

Left open by the model that mended [a stored job's scans](stored-job-reads-the-wrong-row.md).

**How it showed.** With several rows of `None`, a module that afed090d had built failed at such a `cx.find` in `init` or `migrate`, and at the 129th in a call.
Reading it again showed a third way: when those rows took over 4 MiB.

**Cause.** Its `find` has the bytes of a `filter`, and only a panic tells them apart. Each single `find` cost a restart, and a migration had none.

**Fix.** A request is known by the module's stack of calls, so a `find` in a loop costs one restart. A migration starts again as a call does.
Where the rows are too many, the module gets two, and the entry fails as before unless that proves it a `find`.

**Cost.** Any module's `filter` that meets several rows in a unique index walks the stack.

**Tests.** `stored_finds.rs`.
