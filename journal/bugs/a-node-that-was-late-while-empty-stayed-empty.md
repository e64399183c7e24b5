# A node that was late while empty stayed empty

Found in a [large run](../large-runs.md): 17 of 59 edges gave all their players away for about a minute after the world was seeded.

**Cause.** A late node gets a limit on its players, which is the number that it has once it keeps up again. For a node that was late before anyone had logged in, that was none.
The model of spreading shows this. That the edges were late during the seeding is our reading, and the run was not repeated.

**Fix.** A node that has had no player under its limit loses the limit as soon as it is on time.

**Test.** `a_node_that_was_late_before_any_player_came_keeps_those_who_come`.
