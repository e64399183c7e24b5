# A large tick killed all small edges

**Found by** a model that tested the limits of memory.

**How it showed.** A timer changed one number in 32,000 rows of 1 KB. Both edges of 192 MiB ran out of memory, though the world kept to their limit.

**Cause.** A transaction's working memory was held only against the voters' room. An edge whose limit the world knows trusts the writer, and makes no check of its own.

**Fix.** [The one measure](../one-admission.md) holds it against the smallest edge's room too, and the refusal names that edge. A transaction of the usual size is exempt, as on voters.

**Cost.** Such a tick waits for as long as that edge is there, unless it is split or the world shrinks. An edge could instead give the world up at such a record, but then each tick would drop all its players.

**Test.** `a_change_of_many_rows_runs_once_every_edge_has_room_to_apply_it`.
