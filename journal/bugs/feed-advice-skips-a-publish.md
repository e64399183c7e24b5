# A feed's advice skipped a publish

**Found by** a model that tested the clients and connectors.

**How it showed.** A feed stopped before a publish that changed its key, and said to go on after it. That lost the publish's change to the row.

**Cause.** The advice named the first offset at which the new key is read.

**Fix.** It starts before the publish, with the key as an object or with the whole table. Otherwise it says to query the row.

**Test.** `a_row_is_followed_to_a_new_form_of_its_key_or_the_feed_says_where_to_go_on` in `crates/cli`.
