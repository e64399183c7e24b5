# A long migration logged everyone out

Script: `migration-logs-everyone-out`. Found by a model that tested the writer and game logic.

**How it showed.** After a hook of 13 to 21 s, in a game with timers, 30 of 30 players were closed with "its lease ran out", and there was an election.

**Cause.** A migration gives the nodes time to apply it, by moving the start of the grace period ahead. It also leaves a backlog of timers, and
the end of a backlog gave sessions a fresh grace period by replacing that whole state, which moved the start back.

**Mend.** Both go through one function that can only move it forward. No other option was tried, and it costs nothing.

**Test.** `the_backlog_of_a_long_migration_takes_nothing_from_the_nodes_time_to_apply_it` in `crates/writer/tests/all/outages.rs`.
