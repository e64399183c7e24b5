# A backlog told a heavy player of a later offset, and crashed the node

Found by `./bench`, whose `rules` and `events` ended with a lost connection in two runs of three.

**How it showed.** Only the end of the output was kept, which was an election. The first guesses were a crash in a slow catch-up under a rule, which had just been mended, and a stalled disk.
A fourth run by hand kept the logs. A session thread of the primary had panicked on "offsets never go back".

**Cause.** A heavy player's connection *trails*: once it has reached the latest offset, it rests until there is another commit. Four times a second, those that rest are told of the latest offset.
They were woken at the start of each turn for reads, so none could rest at an older offset. Then df562ec9 let a poll in the middle of a backlog skip that turn.
If the quarter of a second ended in such a poll, the client was told of an offset whose transactions it lacked. Its cache was wrong until the first of those reached its session thread, which then panicked.
The benchmark had a heavy player because of [its leaderboard](a-busy-leaderboard-fell-behind.md), some seconds earlier.

**Fix.** Every poll wakes them.

**Test.** `a_heavy_player_hears_of_no_offset_before_its_transactions_while_a_backlog_is_applied`, in the sessions' `long_reads.rs`.
The sessions' `behind.rs` also plays backlogs, changes of queries and publishes at random, and fails without the fix.
