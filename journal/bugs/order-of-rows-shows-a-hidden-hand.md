# The order of rows showed a hidden hand

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Ann watched the public faces of her hidden cards, by a join. Eve's view of all faces moved at each draw. The first row of her
transaction was the face that Ann had drawn, in 60 of 60 draws.

**Cause.** A row that anybody's join reached became one of the commit's affected rows for everybody, and a moving view wrote those first. Shared
operations went in that order too, and counts in the order of their topics' ids.

**Fix.** `subscriber_set/op_order.rs` decides the order. Shared operations have the writes to public tables in the commit's order, then all other rows
by table and key, then events, then counts by shape. Written rows of tables with rules are sorted too: their place would show whether a row was written as it
came into view. A connection's own operations are sorted by shape and key. A window that slides over a public table is not sorted, since that is the
commonest move. Its cells come in the window's order. The shuffle of topics is gone.

**Cost.** A commit that sends several rows of tables with rules sorts them. So do a brief snapshot, a change of queries, and a move that is no slide.
This was not timed.

**Test.** `oracle::onlookers` in `engine/views` plays two worlds that differ only in hidden rows, with 3 or 60 other clients, through changes of queries,
resumes and publishes. One player's bytes must be equal. It failed at seed 0 before.
