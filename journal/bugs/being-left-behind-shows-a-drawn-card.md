# Being left behind showed a drawn card

**Found by** a model that tested the promise of privacy at a7d56ffb.

**How it showed.** Ann watched the faces of her hidden cards. Eve's six accounts each had costly queries on the faces with one bit set. The accounts that
a draw left behind spelt the card.

**Cause.** A row that a join reached was tried against every topic on its table, and their holders paid for all but the first 256 rows of work.

**Fix.** Such a row is tried only for those who reached it. The topics that reached it are not enough: a connection must know whether another of its topics
still has the row, and a ranking needs all its inputs. So `subscriber_set/unions.rs` keeps the sets of topics that connections watch in one shape, if some of them
can reach rows. A view that moves holds its old and its new topics together during the commit. It takes an unwritten row for written only if that enters or leaves
one of its own topics. All searches come first, so that a row which thousands reach is routed once. `UNCOUNTED_WORK_PER_ROW` is gone.

**What failed.** The first version looked for rows that enter or leave after the hits had been split into sides, so every row did. The new test found the wrong cache.

**Not chosen.** Trying all topics and charging only those who reached the row leaves the commit's length to tell. Charging all tries to the join that reached
the row lets one holder of a popular ranking run up everybody's bill.

**What remains.** Work for a topic or a form of query that a player shares with others still comes out of shared allowances. The test compares only what is
hers alone.

Seed 6 failed because a read of the past counted every write to its table in a small commit. The workload was narrowed for that. Such writes now count for nothing, and the test plays both workloads.

Seeds 39, 1110, 1226 and 1336 of the narrower one showed [another leak](a-charge-shows-what-hidden-rows-lead-to.md).

**Cost.** A few hundred bytes for each distinct set of topics with a join or a `LIMIT`.

**Test.** `rows_that_others_watch_change_nothing_that_a_player_is_charged` in `engine/views`.
