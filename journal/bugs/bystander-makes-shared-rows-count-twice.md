# Another player made shared rows count twice

**Found by** a model that tested the latest mends to the bound on a commit's bytes.

**How it showed.** Two of a player's queries shared 9 MiB of rows that one commit let in. If another player got other rows of that table in
the same commit, the first got a snapshot in place of the transaction.

**Cause.** A viewer's bytes were estimated as the sum over its topics, capped by the distinct bytes of *all* viewers.

**Fix.** Where the sum is over the limit, the viewer's own distinct rows are counted, once for each set of topics. The cap is gone.

**Cost.** Eight bytes for each row and topic, in commits that move over 8 MiB.

**Test.** `a_row_that_two_queries_share_counts_once_whatever_others_get`.
