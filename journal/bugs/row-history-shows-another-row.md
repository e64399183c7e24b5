# A row's history showed another row

**Found by** a model that tested the operator's data tools.

**How it showed.** After a publish reordered a key's columns, `changes slot '[1, 2]'` followed the row (2, 1). With a renamed key column, it left out all earlier history.

**Cause.** The key was read under the oldest schema that was kept.

**Fix.** Within a feed, a key's text must mean one row. If a publish makes it mean another, or makes it readable for the first time, the command fails with advice. A widened integer is exempt, since no row had such a key. Two tests required the old reading. They now require the failure, and follow the row by the advice.

**Test.** cli `a_row_is_followed_to_a_new_form_of_its_key_or_the_feed_says_where_to_go_on`.
