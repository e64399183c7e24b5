# A failed export emptied a table

**Found by** a model that tested the mends of import and the feed.

An empty table's export was refused. The first mend took any `.jsonl` file of no bytes for an empty table, but a failed export leaves one too, so `replace` deleted every row. Such a file now needs `--origin export`, which the error names.

**Test.** None yet.
