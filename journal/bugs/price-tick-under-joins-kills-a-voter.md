# A tick of prices under 4,000 joins killed a voter

**Found by** a model that tested what players read.

**How it showed.** 4,000 players watched their own items that cost less than a limit of their own. A tick lowered 18,000 prices. A voter of 1 GiB answered nobody for 9 s, and died.

**Cause.** A commit tried each changed partner against each filter, and remembered each pair. Only hits were bounded, and these found no row. Players' shares bound no sum, since there can be any number of players.

**Fix.** All of a commit's tries have one limit: about half a second, plus 256 rows of work for each written row. Past it, a group that takes more than that for one row is given up, and its holders catch up in slices.
Past twice the limit, every group is. What joins remember counts against the limit on hits, and a short search that finds nothing is not remembered.

**Cost.** Everyone whose query has the same form is left behind too. In the script, a calm player waits 2.1 s.

**Test.** `a_tick_does_not_take_its_rows_times_the_queries_that_try_them` in `engine/views`.
