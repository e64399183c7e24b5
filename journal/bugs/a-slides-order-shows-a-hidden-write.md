# The order of a slide showed that its commit wrote a hidden row

**Found by** the model that partly undid [the mend of a sealed bid's order](order-in-a-transaction-shows-a-sealed-bid.md) for speed.

**How it showed.** A commit moved a player's view of cells. Its rows came sorted by key if it also wrote a private row, and cell by cell if not.

**Cause.** A move can take three ways: it slides, it is bound again, or it is read in slices. Hidden writes can decide which. The last two sorted all rows, and sorting every slide doubles a node's work.

**Fix.** The slow ways now take the order of the fast one. The unwritten rows that a window of cells gains or loses come last, cell by cell, as the index has them. No rule has a say in such a query,
so that order depends on public rows alone. A read in slices looks those cells up once more to learn it (`catch_up/window_order.rs`). No slide's cells are sorted any more.

Letting one query slide while another is bound again, as first planned, would have left the read in slices with an order of its own.

**Cost.** That one more reading, of at most 25,000 rows. At 600 players of `action.toml`, the committed threads were as busy as before.

**What it does not hide.** A client that is served after later commits have changed those cells may get another order. That tells it only that it was late.

**Since then** a cell's rows come in the order of their keys, so that reading and that gap are gone. See [cell tables](../cell-tables.md).

**Tests.** `a_slide_has_one_order_whether_or_not_its_commit_writes_any_hidden_row`, and the random `hidden_writes_change_no_byte_of_a_moving_view`, in `engine/views`.
