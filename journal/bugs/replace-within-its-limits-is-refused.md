# `replace` was refused within its limits

**Found by** a model that tested the operator's tools.

**How it showed.** A file of 100 rows was refused as over 8 MiB, because the 140,000 rows that it deleted had keys of 60 bytes. The error advised `import`, which cannot delete.

**Cause.** The limit on the file was also the limit on the transaction, which holds the deleted keys too.

**Fix.** The transaction has room for both. The old tables were already limited to 32 MiB, which the limits and the error now say.

**Cost.** Such a commit can have 40 MiB, so a client that watches all its rows may be closed as lagging, and come back with a snapshot.

**Test.** `the_keys_of_the_rows_that_go_do_not_count_against_a_files_size`.
