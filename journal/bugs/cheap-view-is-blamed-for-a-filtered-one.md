# A cheap view was suspended in place of a costly one

Script: `cheap-view-is-blamed-for-a-filtered-one`, from a model that tested the mend of `idle-query-is-suspended-with-the-costly-one`.

**How it showed.** Two views follow one avatar: the few bosses among a zone's 10,000 monsters, and its 30 shops. The shops were suspended, and the bosses stayed.
In the [record check](a-move-in-vain-is-billed.md), a view of some 30 guild mates was given 15,362 of a bill for 100,212 in the same way.

**Cause.** The bill for a move was divided by the rows that each view returns, and not by those that it reads.

**Fix.** A move notes what each of its topics is charged, bytes included, and that goes to the queries which left or entered the topic. No count of rows is used.
Dividing by table would have been cheaper, but cannot tell two views of one table apart.

**The same mistake.** A query was spared beside one that cost eight times as much only if both were on one connection. The record check printed a bill in which a query of 2,500 rows stood alone on a
second connection, beside one of 94,497. The comparison now covers all of a player's connections. It uses only queries that would be blamed themselves, or a player could spread its cost so that none was.
That takes one more pass over the node's watchers when a player runs out.

**Seen on the way.** A move that was cut for its hidden rows was charged nothing for reading, but was still billed for the bytes that it had written by then. It is now billed
for neither. That is from reading, and has no test of its own.

**Cost.** A move sorts the topics that it changes, and looks each one up. That was not timed. A row that two of a player's queries bring counts for only one of them.

**It came back** in another form with [the one way to read](../one-way-to-read.md), which deleted the test of two connections with the bills. A player has one job that catches up at a time,
so a view that could not keep up froze a modest one on that player's other connection. A job now makes way, just after a commit, for one of its player's that has had less time.
Making way after any slice would throw away the commit that it is reading.

**Tests.** `a_view_is_blamed_for_the_rows_that_it_reads_and_not_for_those_that_it_returns`, in the views' `loads.rs`, and `a_view_keeps_up_beside_one_that_cannot_on_its_players_other_connection`, in the sessions' `long_reads.rs`.
