# The order of a replay's rows told a hidden value

**Found by** a model that tested [replays in slices](../replays-in-slices.md). It padded a query until a replayed move only just stayed within one step. A sealed bid then tipped it into a comparison,
which gave the rows of a `LIMIT` beside it as 99, 97, ... where the live code gave 91, 93, .... 30 reconnects gave the bid's value, with no clock.

**Cause.** The comparison imitated the live code's order, and did so only roughly.

**Fix.** The operations of both ways go through one function, `replay/order.rs`. It puts the written rows first, in the commit's order, then the events, then the rows that leave and those that enter, each by table and key.
So a transaction without a move, a join or a `LIMIT` has the order that it had live. A closer imitation was not tried, since the live order also depends on topics, shuffles and where public rows are stored.

**Cost.** A replayed transaction of two operations or more is parsed and sorted, in one step.

**Still open.** A move in a live commit has an exact limit, past which its transaction is replayed. That shows in its delay, and also in the order of its rows and in the lack of splices.
Sorting live moves too was not built. It would add to every move, and the delay would remain, since a commit cannot wait. `a_hidden_row_does_not_decide_whether_a_padded_move_comes_late` shows it, and is expected to fail.
[Two later attempts](a-padded-move-tells-a-hidden-value.md) failed.
By reading, a view of over 48 MiB of whole rows can tell the two ways of a replay apart too, since only a comparison fails on it.

**Test.** `a_commit_is_replayed_to_the_same_operations_whether_it_is_followed_or_compared`, in the views' `resumes.rs`.
