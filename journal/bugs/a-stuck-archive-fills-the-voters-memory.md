# A stuck archive fills the voters' memory

**Found by** a model that ran small voters under load, with an archive whose disk was full.

**How it showed.** The voters kept their log for the archive, as they should. All three, of 192 MiB each, ran out of memory together after 2.1 million entries.

**Cause.** The log's index had 40 bytes for each entry, in a queue that doubles. A start made two more lists of all entries. Only the disk's free space ended a hold.

**Fix.** The index lists the newest 16,384 entries, and older ones by the stretch of up to 1 MiB. A start hands on the terms as runs. [The design](../log-index.md) has the options.

**Cost.** A read of an old entry reads its whole stretch, and damage in a stretch stops that read at the stretch's start. The index still grows by 56 bytes for each MiB of held log.

**Tests.** `a_million_entries_take_little_memory_and_read_back`, and `engine/log/tests/all/stretches.rs`.
