# Exact images, and migrations that replay without logic

Of the options on this page only the chosen ones were built. The others were reasoned about.

## Images

Checkpoints, catch-up and backups need a copy of the world at one point, and committed state cannot stop for it.

| Option | Against it |
| --- | --- |
| a fuzzy copy, made exact by replaying the log over it | updates are logged as patches, and replay would have to accept missing and repeated rows, which today are how it detects a wrong log |
| pages shared by reference count, copied on write | writes are scattered, so most pages would be copied in the first moments, each inside a commit, and memory would double |
| **copy a row out just before it changes** | the slices are read on the committed thread |

The last costs one bit for each row and at most one small copy for each change, and rows and streams share the code. With
3,040,002 rows the image has 28.3 MiB. Reading it took 18 to 38 ms of CPU time in all, with no writes going on. The slowest
64 KiB slice took 0.1 and 0.2 ms in two runs, and 2.0 ms in a third (`emberfall-writer-bench`, on a busy 32-core VM).

## Migrations

Running the conversion on every node would keep the log small, but edges and backup readers would then need the module, and
a conversion that is not deterministic would split the replicas. So the log holds the converted rows. The price is that a
migration's size is that of the tables it rewrites, and that each node holds the old table, the new one and the encoded
rows at once.

That price is now paid only for small tables and changed keys: see [migrations in steps](migrations-in-steps.md).
An [added column](added-columns.md) logs no rows at all.

One record of that size would hold up replication, so it goes in pieces of 256 KiB that do nothing until a last small
record. A test fails over after each of a migration's batches and checks that it took effect whole or not at all.

## Streams are not rows

Timers and counters are rows in system tables, so they get undo, replay and images for free. Streams as rows would have
added three row operations to every call (the stream, the new outcome, the acknowledged one), more than most calls make
themselves. They have a structure of their own, and their own undo steps.
