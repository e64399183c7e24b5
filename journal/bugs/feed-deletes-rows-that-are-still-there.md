# The feed deleted rows that were still there

**Found by** a model that tested the operator's data tools.

**How it showed.** `changes item` followed the table to `gear`. When a later publish added another `item`, it listed all rows of `gear` as deleted.

**Cause.** The name was preferred to the table being followed, and rows that left the selection counted as deletions.

**Fix.** The feed fails before that publish's line, and says which name and offset to go on with. Following the ID would change tables when the follower restarts, and so would failing after the line. The code that listed rows which left the selection is gone. A test kept a copy of `east` through such a publish, and so required the bug; it now follows `west`, which becomes `east`.

**Test.** cli `a_name_that_comes_or_passes_on_within_the_feed_ends_it_with_advice_that_works`.
