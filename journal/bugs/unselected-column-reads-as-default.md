# C read an unselected column as its default

Found by a model that tested the engines' SDKs.

**How it showed.** Rows that were cached as `account(id, gold)` read as whole accounts with no guild and level 1.

**Cause.** The narrow shape did not list the other columns as `gone`, as a node's does.

**Fix.** It lists them, so the read fails. `changes<Row>` leaves out a change that does not fit, where it would have given one with neither row.

**Test.** `no_default_stands_for_a_column_that_a_row_type_leaves_out`.
