# A busy leaderboard fell behind

Found by `./bench`: `top-100/10k` made 2,200 calls a second, where afed090d made 153,000.

**First guess.** Twenty watchers had turned heavy, and each did the shared work again. In fact only one of the benchmark's twenty subscribes. There were two causes.

**A lone watcher turned heavy.** A commit that moves the boundary counts about 40 rows of work. Each written row added 16 to a player's share. At afed090d it had added up to 128 on a node with few connections,
which [the redesign](../one-way-to-read.md) dropped. That is back. Raising it for all nodes was only reasoned about: it would let one player double a full node's work for each row.
The same player was still heavy in `rules`, which slowed that too and [crashed the node](a-backlog-told-a-heavy-player-a-later-offset.md).

**Catching up took the square of the lag.** A step along an index in the past passes all later changes to the ranking's rows. That hit a resume as well, and a lone watcher on a full node, who can still turn heavy.
Such a ranking now keeps its own order, as one without an index does, and drops it when it is live again.

The first version kept an order whenever the lag in commits passed the limit, and more spare rows for more lag. 8,000 missed commits cost it 225 each. It would also have had every client of a reconnect read 2,048 spare rows
for a leaderboard that nobody had written. So a ranking now adds up what the past has really cost it, and keeps an order once that would have paid for one.

**The mend slowed rankings by long texts.** A model that tested the views found this by reading. An order with a sort key of over 128 bytes cannot be kept, so the ranking read its rows again for each commit, in vain.
With names of 140 bytes, 500 missed commits cost 4,000 to 19,000 each, and 2,000 cost 26,000 to 114,000 each. It now tries once, after which 500 new leaders cost 310 each.

**Left.** A ranking of over 2,048 rows keeps no order, since one step could not read it, and nor does one with such keys. At a limit of 2,049, 500 missed commits cost about 700 each, and 2,000 cost 2,100 each.
Both have tests that are expected to fail, in the views' `known_issues.rs`.

**Tests.** In the views' `rankings.rs`: `the_one_player_of_a_few_who_watches_a_busy_leaderboard_is_not_left_behind` and `a_leaderboards_missed_commits_each_cost_little_however_many_they_are`.
Long keys have `an_order_whose_keys_are_too_long_to_keep_is_not_read_again_for_each_missed_commit`.
