# One player's summaries killed the voters

**Found by** a model that tested the limits of memory in 0.4.0.

**How it showed.** One player sent each voter of 512 MiB eight summaries of 100,000 short rows, each with `GROUP BY id LIMIT 10`. At least two voters ran out of memory.

**Cause.** A summary reserved eight times its rows' bytes, which was a few MiB, while its million cells took 100. An administrator's scan reserved nothing, and JSON bodies had 256 MiB on a node of any size.

**Fix.** A summary reserves what each group really takes, as it makes it, from the [share](../memory-budget.md) that bodies and answers have too. With a short `LIMIT` it keeps its groups to an eighth of what is free,
and sets the other rows aside, as administrators' summaries did past 100,000 groups. So the script's 24 summaries at once are all answered, and the voters grow by 50 MiB.

**Cost.** A summary without a `LIMIT`, a body or an answer that does not fit a small node's share is refused, where it used to succeed or kill the node.

**Tests.** The loads `summaries`, `scans`, `long_answers` and `long_bodies` in `crates/cli/tests/all/hard_limits`, and `the_best_of_any_number_of_groups_are_found_if_their_rows_fit_in_memory` in `engine/views`.
