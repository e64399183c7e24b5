# A query that cost nothing was suspended with its player's costly one

**Found by** a model that tested the mends of views. A player's view followed its avatar and overdrew its share. Its guild chat, whose rule follows
a membership that never changed, was suspended each time too: 153 of 800 lines came.

**Cause.** Moves were billed to the player, on no meter. Blame split that sum evenly among all queries that follow a row, whether or not they had moved.

**Fix.** Each subscription notes what its moves were billed in the present period. Binding is charged for each query already. A shift is written for
the whole viewer at once, so its charge is divided among the queries that were bound again, by the rows of the topics that each left and entered.
A query is also spared if another costs over eight times as much, since half of the mean is very little for a client with many idle queries.

Blaming only the queries that had moved was thought of, and not built: a zone's chat follows the same avatar as the view of that zone.

**Cost.** Eight bytes for each subscription, and a pass over the moved queries' topics in each move. It was not timed.

**Test.** `a_cheap_query_that_follows_a_row_is_not_blamed_for_anothers_moves`, in the views' `accounts.rs`.
