# An empty table lost its counter unasked

Script: `rollback-gives-out-ids-again`. Found by a model that tested the operator's tools.

**How it showed.** A release renamed `offer` to `listing`, and was rolled back while the table was empty. The rollback dropped `listing` and added
`offer` without consent. `next_id` began at 1 again, and the timer of an offer that was long sold deleted another player's new one.

**Cause.** A plan took a table without rows for one that holds nothing.

| Option | Result |
| --- | --- |
| Keep a dropped table's counter under its name, for a later table of that name | Only reasoned about. A rename moves the counter, so the rolled-back name has an old one or none. |
| Dropping a table whose counter has been used needs consent | Chosen. It is the question that the same table would raise with one row in it. |

**Cost.** Dropping a table that is empty but was used now needs its name in `--allow-data-loss`.

**Test.** `an_empty_table_is_dropped_unasked_only_if_it_has_given_out_no_id` in `crates/logic/tests/all/renames.rs`.
