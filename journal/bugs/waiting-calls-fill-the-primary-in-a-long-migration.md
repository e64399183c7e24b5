# Waiting calls filled the primary in a long migration

**Found by** a model that reviewed the design of 0.4.0.

**How it showed.** A `migrate` hook took 25 s while 900 players each had a call of 60 KB waiting. The primary went from 84 to 954 MiB and exited, and so did the next.

**Cause.** A node repeats each connection's oldest call every second. The writer's limit of 96 MiB was checked on its own thread, which was busy with the hook, and its mailbox had no bound.

**Fix.** The intake [reserves](../memory-budget.md) each batch's room in that mailbox. Without room it drops calls and logins, as a link might, and their nodes send them again. It never refuses one, since another copy may have run.
An eighth of the share is kept for other inputs, so that sessions are still renewed and a publish can still be cancelled. The mailbox and the writer's own queue each have 1/32 of the node's memory, up to 96 MiB.

**Not chosen.** Doubling the wait before each repeat. It bounds nothing, and a dropped call would wait as long again after the migration.

**Cost.** A call that was dropped runs up to a second after the migration's end. The repeats still cross the network.

**Tests.** `a_writer_that_stands_still_gets_its_share_of_calls_and_still_hears_of_sessions` in `engine/parts`, and the load `waiting_calls` in `crates/cli/tests/all/hard_limits`.
