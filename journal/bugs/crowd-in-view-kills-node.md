# One commit under thousands of views killed a node

**Found by** a model that reviewed the design at a7d56ffb.

**How it showed.** 4,000 players each watched a different window. One call moved 18,000 monsters into all of them. A node of 2 GiB ran out of memory.

**Cause.** A commit listed every pair of a row and a topic, and nothing bounded their number.

**Fix.** A commit lists at most `Limits::hits_max` pairs, about two million. A hit on an input counts once for each of its rankings. At the limit, the topics with
most hits are given up until half the room is free. Their connections are left behind and catch up in slices, while those with few hits stay live. A hit is
counted only after the rule has passed its row. The list of disturbed anchors, which was the same product, is now kept distinct.

The node then lived, but answered no query for over 20 s, since each waited behind the first tries of all 3,900 who had been left behind. Those now have a line of their own, which gets
every other turn. `a_crowd_that_one_commit_leaves_behind_holds_up_no_query` in `engine/sessions` shows that.

**Cost.** Each connection that is left behind reads that commit for itself, so it gets it later.

**Test.** `a_tick_under_many_views_lists_a_bounded_number_of_hits_and_loses_nothing` in `engine/views`.
