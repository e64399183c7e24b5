# The forecast refused replays that would be short, and their events were lost

**Found by** a model that tested the mend of `resume-reads-a-hidden-rows-value`. Scripts: `own-events-are-lost-when-others-are-busy` and `connected-player-loses-its-guild-chat`.

**How it showed.** A player who watched its own hits with `damage > 0` reconnected while others took 70,000 hits, and got none of its 6 events. Of 40 connected
players on a ship, 17 were left behind by its moves, and got none of their guild's 100 shouts.

**Cause.** Since fd87b232 a query on a table with a rule was replayed only if its worst case was short, and the worst case of these was the whole table.

**Fix.** [Replays go in slices](../replays-in-slices.md), and there is no forecast. All 6 events and all 4,000 shouts come, with no snapshot. That file has the options and the cost.

**Tests.** In the views: `a_players_events_are_replayed_however_many_others_have`, `a_query_that_is_padded_to_the_limit_of_a_move_learns_nothing`, and
`reads_in_slices_equal_sqlite_while_commits_go_on`, which now resumes in slices too. In the sessions: `a_storm_of_long_replays_ends_in_time_and_keeps_no_other_read_waiting`.
