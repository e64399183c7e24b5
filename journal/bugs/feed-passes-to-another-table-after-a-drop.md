# A feed passed to another table after a drop

**Found by** a model that tested the clients and connectors.

**How it showed.** A game dropped `item`, and later renamed `item2` to `item`. `changes item` left out the commits between, and succeeded.

**Cause.** A name was traced back through a rename only if it had never meant anything.

**Fix.** It is traced whenever nothing is selected.

**Test.** `a_dropped_tables_feed_does_not_pass_to_an_older_table_that_takes_its_name` in `crates/cli`.
