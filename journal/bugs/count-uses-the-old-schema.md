# `COUNT(*)` was refused for a column that it did not name

**Found by** a model that checked the promises. After a publish that renamed a key column, an edge 100 ms away refused a count, since there was "no column `id`".

**Cause.** A summary asks for as little as it can, which for a count is the first column of the key. It took that name from its session, which had not yet heard of the publish, though committed state had.

**Fix.** A session hears of a new schema before any answer under it. So the node asks again if the text has changed by then. Refreshing the schema first would still lose to a publish between the two steps,
or during a long read.

**Test.** `a_count_is_answered_by_a_node_that_is_yet_to_hear_of_a_renamed_key`, in the command's tests. It sets up a race, so it need not fail every time without the fix.
