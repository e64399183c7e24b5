# A tick that added nothing killed small voters

Found by a model that tested transactions, timers and migrations.

**How it showed.** A tick set one byte in each of 500 rows of 60 KB, and voters of 512 MiB ran out of memory.

**Cause.** Nothing counted the module's memory, the scan, the undo, or each row before and after in replay. Those buffers were also kept at their largest.

**Fix.** [They have a share of the voter's memory.](../transaction-memory.md) On voters that lack it the tick is put off, and the log says why.

**Test.** The load `ManyEvents` in `engine/writer/tests/held_memory`, which adds nothing either, held 103 MiB under a limit of 24 before.
