# The order within a transaction showed a sealed bid

**Found by** a model that tested what players read.

**How it showed.** A private bid also raised a public counter and rang a bell. The bell came first only on the connection whose query named the lot.

**Cause.** The bid bound that view again, so it got operations of its own. Those had another order than the shared ones.

**Fix.** A commit's own operations, and those of a commit that is read in slices, have the shared order (`OpPlace`). So do those of a view that slides, if any query of its connection follows hidden rows.

**Cost.** Such a slide sorts its operations. A commit that is read in slices looks up the position of each public row that differs.

**Test.** `a_transaction_has_one_order_whether_or_not_a_hidden_write_binds_the_view_again` in `engine/views`.

## Partly undone

Every Emberfall player has a query that follows her own character, so every slide was sorted. In three runs of `action.toml` in turn with a7d56ffb, the committed threads
went from 52% to 96 to 98% busy. The p99 rose from 43 to 59 ms to 192 ms and more, and one run refused 6.4% of its calls. No test showed that. A profile named the sort.

A slide was then sorted only if its commit wrote a table that is not public. That still told whether it did, and was [mended later](a-slides-order-shows-a-hidden-write.md).
