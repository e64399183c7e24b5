# A commit's bytes were not counted as they are encoded and sent

Scripts: `column-choices-multiply-a-commit` and `overlapping-queries-lose-a-transaction`, found by a model that tested the mends of queries.

**How it showed.** One call opened a zone of 7.5 MiB for 128 watchers who had each chosen other columns, and the node went from 124 to 1,230 MiB. And a client with two queries of the same 9 MiB got a snapshot in
place of the transaction.

**Cause.** The [bound on a commit's bytes](join-flip-has-no-byte-limit.md) was checked only if the stored rows came to over 8 MiB, but a row is encoded once for each choice of columns. And a client's bytes were the sum of its topics',
though it is sent each row once.

**Fix.** The check also runs if the rows, counted once for each group of topics that has them, come to half of the 64 MiB. The node now peaks at 286 MiB, and nobody is disconnected. A client's sum for a table is capped by the bytes of all different rows that the
commit has of that table in those columns. An exact union for each client was not built, since it takes every client's topics times their rows.

**Cost.** One more pass over each commit's matches.

**Left.** A client with overlapping queries can still get a snapshot for under 16 MiB, if the commit brings others further rows in the same columns, and those come to over 16 MiB in all.

**Tests.** `each_choice_of_columns_counts_toward_the_bytes_of_a_commit` and `a_row_that_two_queries_share_counts_once_toward_the_bytes_of_a_commit`.
