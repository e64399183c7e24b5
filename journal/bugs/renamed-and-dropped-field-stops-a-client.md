# A field that was renamed and then dropped stops a client that has its default

Found by a model that tested the clients. It is open.

**How it showed.** One release renamed `frost` to `cold`, the next removed the `was`, and the last dropped the column, which had a default throughout. No plan asked, and clients of the first of those releases stopped as incompatible.

**Cause.** The rename lists `frost` as gone for good, and every SDK also looks there for a field's former name.

**Why it is open.** Shipped SDKs do the same, so the mend would have to take `frost` off the list when its heir is dropped. The ledger and the rivals of queries read that list too, and after the `was` is gone only the ledger knows the heir.
That was judged too risky for a bug that gives an error and no wrong value. Nothing was built.

**Test.** `a_client_uses_its_default_for_a_column_that_was_renamed_and_then_dropped`, which is expected to fail.
