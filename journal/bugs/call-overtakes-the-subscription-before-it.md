# A call overtook the subscription before it

**Found by** a model that tested the clients.

**How it showed.** A game subscribed to nine tables and an event table, and made a call without waiting. Of 20 players, 10 to 18 never
got their own call's event.

**Cause.** A connection's changes of queries take their turns one at a time, while its requests went to the writer at once.

**Fix.** The node holds a request until the changes that came before it, and that add queries, have been answered or refused. That mends
all three SDKs, old versions included.

I thought of holding calls only behind queries on events, since rows arrive with the query's block anyway. But a row that one call
writes and the next deletes would not, and the shard would have to know the schema.

**Cost.** A call straight after a subscription waits for it: one turn of the views' thread, or as long as a large one takes, with any
one-off query ahead of it.

That was wrong: a change can wait seconds for its player's share. Calls are now held [only behind queries on events](turning-a-page-freezes-the-players-calls.md).

**Test.** `a_call_waits_for_the_subscriptions_that_were_made_before_it`, which was seen to fail without the fix.
